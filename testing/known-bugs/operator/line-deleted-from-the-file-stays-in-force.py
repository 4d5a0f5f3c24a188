#!/usr/bin/env python3
"""Site a withdraws its only export by deleting the line `exports` from the consortium's file. After `init`, and `down` and `up` with the new secret,
which "applies" the file's settings, jobs must not read it.

CONTROL=1 writes `exports = []`.
"""
from lib import *


def case():
    c = Consortium()
    c.user("bob", "b-g0")
    open("surveys/shot1", "w").write("oil\n")
    text = open("consortium.toml").read().replace(f'exports = ["{c.folder}/surveys"]', "exports = []" if CONTROL else "", 1)
    open("consortium.toml", "w").write(text)
    c.describe = lambda: None
    c.init()
    c.down("a-g0")
    c.up("a-g0", secret=True)
    c.all_vote()
    c.order("a-g0", "forget", os.uname().nodename, check=False)
    done = c.work("bob", "b", "run", "--input", "a:shot1", "--split", "file", "--reduce", "concat", "--output", "out", "--", "cat", check=False)
    if done.returncode == 0:
        return "site a still exports the folder that its part of the file no longer lists"
    say(done.stderr.strip()[-200:])


main(case)
