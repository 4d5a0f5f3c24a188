#!/usr/bin/env python3
"""The cache disk with a stage's only copy dies, and the gateway goes on with a new folder. A reader must fail, or at least be told
which disk it waits for.

CONTROL=1: the folder that is lost was no disk of its own.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    os.mkdir("disk") if CONTROL else c.small_disk("disk", "500m")
    c.down("b-g0")
    c.up("b-g0", "--cache", f"{c.folder}/disk/cache")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))
    c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/shots", "--split", "bytes:20000", "--sites", "b", "--copies", 1)

    c.down("b-g0")
    if not CONTROL:
        subprocess.run(["umount", "disk"], check=True)
    shutil.rmtree("disk")
    c.up("b-g0", "--cache", f"{c.folder}/new-cache")
    c.wait_for_nodes("ada", "a")
    read = c.work("ada", "a", "run", "-i", "stage:s", "--reduce", "concat", "-o", "out", "--", "cat", check=False, limit=60)
    said = read.stderr + c.work("ada", "a", "status", "stage:s").stdout
    if read.returncode == 124 and "/disk" not in said:
        return f"its reader still waits, and status says: {said.strip().splitlines()[-1]}"
    assert read.returncode, "it cannot have been read"


main(case)
