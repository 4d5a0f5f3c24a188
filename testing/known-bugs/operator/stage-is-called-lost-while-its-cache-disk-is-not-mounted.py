#!/usr/bin/env python3
"""The gateway of a stage's only holder starts before its cache disk is mounted, as after a reboot. Every byte is intact on
that disk, so the stage is not lost, and its user must not be told to remove it.

CONTROL=1 mounts the disk first.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    os.mkdir("device")
    os.mkdir("disk")
    subprocess.run(["mount", "--bind", "device", "disk"], check=True)
    c.down("b-g0")
    c.up("b-g0", "--cache", f"{c.folder}/disk/cache")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))
    c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/shots", "--split", "bytes:20000", "--sites", "b", "--copies", 1)
    os.rename("surveys/shots", "archived")

    c.down("b-g0")
    if not CONTROL:
        subprocess.run(["umount", "disk"], check=True)
    c.up("b-g0")
    c.wait_for_nodes("ada", "a")
    said = within(15, lambda: "gridspan remove" in (status := c.work("ada", "a", "status", "stage:s").stdout) and status)
    if not CONTROL:
        subprocess.run(["mount", "--bind", "device", "disk"], check=True)
        time.sleep(5)
    c.work("ada", "a", "run", "-i", "stage:s", "--reduce", "concat", "-o", "out", "--", "cat")
    assert digest("out") == digest("archived")
    if said:
        return f"the stage reads whole once the disk is mounted, but status had said: {said.strip()}"


main(case)
