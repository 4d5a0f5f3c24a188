#!/usr/bin/env python3
"""The operator edits `policy.toml` at a gateway that is stopped, and later bars a visitor at the other gateway.
When the first is started, the later policy must stand.

CONTROL=1 leaves out the first edit.
"""
from lib import *


def case():
    c = Consortium({"a": (2, 1, 1), "b": (1, 1, 0), "c": (1, 1, 0)})
    c.user("eve", "b-g0")
    c.wait_for_nodes("eve", "b")

    def edit(gateway, text):
        with open(f"{c.home(gateway)}/policy.toml", "w") as file:
            file.write(text)
        time.sleep(3)

    edit("a-g1", "[[allow]]\ncores = 1\n")
    c.down("a-g1")
    if not CONTROL:
        edit("a-g1", "[[allow]]\ncores = 2\n")
    edit("a-g0", '[[allow]]\nsites = ["a"]\n')
    assert "all of a" in c.order("a-g0", "site", "policy").stdout
    c.up("a-g1")
    time.sleep(5)
    done = c.work("eve", "b", "run", "--tasks", 1, "--reduce", "concat", "--output", "out", "--", "echo", "ran", check=False, limit=10)
    if done.returncode == 0:
        return f"the barred visitor runs, and the other gateway's policy.toml is now {open(c.home('a-g0') + '/policy.toml').read()!r}"


main(case)
