#!/usr/bin/env python3
"""A gateway's cache was a disk's top, and the operator has named a larger one since. The gateway goes on reading the stage on
the first. It then starts once while that disk is not mounted. When the disk is back, the stage is read again.

CONTROL=1 has the first cache in a subfolder of its disk.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")

    def restart(*more):
        c.down("b-g0")
        c.up("b-g0", *more)
        c.wait_for_nodes("ada", "a")

    def read():
        return c.work("ada", "a", "run", "-i", "stage:s", "--reduce", "concat", "-o", "out", "--", "cat", check=False)

    os.mkdir("device")
    os.mkdir("disk")
    subprocess.run(["mount", "--bind", "device", "disk"], check=True)
    restart("--cache", f"{c.folder}/disk/cache" if CONTROL else f"{c.folder}/disk")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))
    c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/shots", "--split", "bytes:20000", "--sites", "b", "--copies", 1)
    os.rename("surveys/shots", "archived")
    restart("--cache", f"{c.folder}/larger")
    assert read().returncode == 0

    c.down("b-g0")
    subprocess.run(["umount", "disk"], check=True)
    restart()
    subprocess.run(["mount", "--bind", "device", "disk"], check=True)
    restart()
    if (done := read()).returncode:
        return f"exit {done.returncode}: {done.stderr.strip().splitlines()[-1]}"
    assert digest("out") == digest("archived")


main(case)
