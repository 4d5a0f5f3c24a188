#!/usr/bin/env python3
"""An intermediate job is kept under 0.5, which mangled a shell variable that has a broadcast file's name. After the upgrade one site
loses its outputs, which are computed again. No result mixes two versions.

CONTROL=1 loses nothing.
"""
from lib import *


def case():
    c = Earlier("0_5")
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("table", "w") as file:
        file.write("1500\n")
    kernel = ["sh", "-c", "sleep 1; v=$(cat {v}); echo speed ${v} | cut -c -10"]
    c.work("ada", "a", "submit", "--id", "first", "--tasks", 12, "--reduce", "concat", "--intermediate", "--broadcast", "v=table", "--", *kernel)
    c.work("ada", "a", "wait", "first")
    c.upgrade()
    if not CONTROL:
        c.down("b-g0")
        shutil.rmtree(c.data("b-g0") + "/cache")
        c.up("b-g0")
    c.wait_for_nodes("ada", "a")
    done = c.work("ada", "a", "run", "--input", "job:first", "--split", "file", "--reduce", "concat", "--output", "out", "--", "cat", check=False, limit=80)
    if done.returncode == 0 and len(rows := set(open("out").read().splitlines())) > 1:
        return f"exit 0 with the rows {sorted(rows)}"


main(case)
