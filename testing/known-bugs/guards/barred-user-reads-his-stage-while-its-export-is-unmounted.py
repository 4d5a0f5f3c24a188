#!/usr/bin/env python3
"""Bob stages a survey, is barred from it, and is refused his stage. Then the export's disk is unmounted, which leaves an empty folder.
CONTROL=1: the disk stays mounted."""
from lib import *


def case():
    os.makedirs("disk")
    os.makedirs("surveys")
    subprocess.run(["mount", "--bind", "disk", "surveys"], check=True)
    c = Consortium()
    data = os.urandom(6 * 8192)
    c.work("bob@b", "stage", "--name", "mine", "--input", "a:" + write(c.surveys + "/survey.bin", data), "--split", "bytes:8192")
    c.rules('users = ["ada"]\n')
    copy = lambda: c.work("bob@b", "run", "--input", "stage:mine", "--reduce", "concat", "-o", "copy", "--", "cat", check=False)
    require(copy().returncode == 3, "the rule is not in force")
    if not CONTROL:
        subprocess.run(["umount", "--lazy", c.surveys], check=True)
    done = copy()
    if done.returncode == 0 and read("copy") == data:
        return "a barred user was refused his stage, and got all of it once the export's disk was unmounted"
    require(done.returncode == 3, done)


main(case)
