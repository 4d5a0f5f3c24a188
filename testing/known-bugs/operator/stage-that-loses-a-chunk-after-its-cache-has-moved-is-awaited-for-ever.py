#!/usr/bin/env python3
"""A gateway's cache folder is copied to a larger disk, which is mounted in its place. A chunk of a stage's only copy is then lost.
No disk is away, so the stage must be called lost, and its reader fail.

CONTROL=1 puts the copy on the same disk.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    os.mkdir("disk")
    c.down("b-g0")
    c.up("b-g0", "--cache", f"{c.folder}/disk/cache")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))
    c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/shots", "--split", "bytes:20000", "--sites", "b", "--copies", 1)

    c.down("b-g0")
    os.rename("disk", "old")
    os.mkdir("disk") if CONTROL else c.small_disk("disk", "500m")
    subprocess.run("cp -a old/cache disk && rm -r old && rm $(find disk/cache/objects -type f | head -n 1)", shell=True, check=True)
    c.up("b-g0")
    c.wait_for_nodes("ada", "a")
    read = c.work("ada", "a", "run", "-i", "stage:s", "--reduce", "concat", "-o", "out", "--", "cat", check=False, limit=60)
    said = read.stderr + c.work("ada", "a", "status", "stage:s").stdout
    if read.returncode == 124:
        return f"its reader still waits, and status says: {said.strip().splitlines()[-1]}"
    assert read.returncode, "it cannot have been read"


main(case)
