#!/usr/bin/env python3
"""An operator stops a node, moves its export with all its files to a larger disk that is mounted one folder higher, and starts it.
The path is the same, it is mounted, and nothing is missing, so a glob on it runs.

CONTROL=1 mounts the new disk where the old one was.
"""
from lib import *


def case():
    c = Consortium({site: (1, 1, 0) for site in "abc"})
    c.user("ada", "a-g0")
    export = f"{c.folder}/data/shots"

    def fill(mount_point):
        c.small_disk(mount_point, "1m")
        os.makedirs(export, exist_ok=True)
        with open(f"{export}/1.su", "w") as file:
            file.write("shot\n")

    def run():
        c.wait_for_nodes("ada", "a")
        return c.work("ada", "a", "run", "--input", f"{export}/*.su", "--split", "file", "--reduce", "concat", "--output", "out", "--", "cat", check=False)

    fill(export)
    c.nodes.append("a-n0")
    c.up("a-n0", "--export", export, secret=True)
    assert run().returncode == 0
    c.down("a-n0")
    subprocess.run(["umount", export], check=True)
    fill(export if CONTROL else f"{c.folder}/data")
    c.up("a-n0", "--export", export)
    if (done := run()).returncode:
        return f"exit {done.returncode}: {done.stderr.strip()}"


main(case)
