#!/usr/bin/env python3
"""One gateway's disk is full, and the operator changes a number in its `policy.toml`. Later, at the other gateway, the operator bars a visitor.
The first is then stopped, given room and started. The visitor must stay barred.

CONTROL=1 does not fill the disk.
"""
from lib import *


class SmallGateway(Consortium):
    def found(self, init):
        self.small_disk("a-g1", "200m")
        super().found(init)


def case():
    c = SmallGateway({"a": (2, 1, 1), "b": (1, 1, 0), "c": (1, 1, 0)})
    c.user("eve", "b-g0")
    c.wait_for_nodes("eve", "b")

    def edit(gateway, text):
        with open(f"{c.home(gateway)}/policy.toml", "w") as file:
            file.write(text)
        time.sleep(3)
        return c.order(gateway, "site", "policy").stdout

    def eve_runs():
        return c.work("eve", "b", "run", "--tasks", 1, "--reduce", "concat", "--output", "out", "--", "echo", "ran", check=False, limit=10).returncode == 0

    edit("a-g1", "[[allow]]\ncores = 1\n")
    if not CONTROL:
        subprocess.run("cat /dev/zero >a-g1/filler", shell=True, check=False, capture_output=True)
    assert "2 cores" in edit("a-g1", "[[allow]]\ncores = 2\n")
    assert "all of a" in edit("a-g0", '[[allow]]\nsites = ["a"]\n')
    assert not eve_runs()
    c.kill("a-g1")
    subprocess.run(["rm", "-f", "a-g1/filler"], check=True)
    c.up("a-g1")
    time.sleep(5)
    if eve_runs():
        return f"the barred visitor runs, and the other gateway's policy.toml is now {open(c.home('a-g0') + '/policy.toml').read()!r}"


main(case)
