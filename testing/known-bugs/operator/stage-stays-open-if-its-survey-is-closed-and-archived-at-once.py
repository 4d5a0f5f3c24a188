#!/usr/bin/env python3
"""A survey's owner shuts everybody out of its folder, and moves that to the export's archive in the same breath. Rules take
effect at once, and a folder that has gone keeps the `users` that it last had, so its stage is refused.

CONTROL=1 waits half a minute between the two steps.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")

    def read():
        return c.work("ada", "a", "run", "-i", "stage:s", "--reduce", "concat", "-o", "out", "--", "cat", check=False).returncode

    os.mkdir("surveys/line")
    with open("surveys/line/shots", "w") as survey:
        survey.write("shot\n")
    c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/line/shots", "--split", "file")
    assert read() == 0
    with open("surveys/line/gridspan-export.toml", "w") as rules:
        rules.write("users = []\n")
    time.sleep(30 if CONTROL else 0)
    os.renames("surveys/line", "surveys/archive/line")
    if not within(30, lambda: read() != 0, pause=3):
        return "the stage is still read after 30 s, though its folder lies in the export with `users = []`"


main(case)
