#!/usr/bin/env python3
"""Bob stages a survey of 1,100 folders. One of them then bars him, and sets `keep = false`.
CONTROL=1: the survey has 100 folders."""
from lib import *


def case():
    c = Consortium()
    for shot in range(100 if CONTROL else 1100):
        write(f"{c.surveys}/shot{shot}/traces", "open\n")
    private = write(c.surveys + "/shot7/traces", "MARKER\n")
    c.work("bob@b", "stage", "--name", "mine", "--input", f"a:{c.surveys}/shot*/traces", "--split", "file")
    c.rules('users = ["ada"]\nkeep = false\n', under="shot7")
    copy = lambda source: c.work("bob@b", "run", "--input", source, "--split", "file", "--reduce", "concat", "-o", "copy", "--", "cat", check=False)
    require(copy("a:" + private).returncode == 3, "the rule is not in force")
    if copy("stage:mine").returncode == 0 and b"MARKER" in read("copy"):
        return "a barred user reads a withdrawn file through his stage"


main(case)
