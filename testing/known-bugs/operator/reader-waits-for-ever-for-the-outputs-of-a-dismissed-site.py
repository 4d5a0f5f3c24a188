#!/usr/bin/env python3
"""An intermediate job ran with `--sites d`, and that site is then removed by the row of operating.md. A job that reads its outputs must end:
with the right result, or with a failure that says why.

CONTROL=1 gives `--sites c,d`.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 1), "c": (1, 1, 1), "d": (1, 0, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(1 << 20))
    shots = ["--input", "surveys/shots", "--split", "bytes:100000"]
    c.work("ada", "a", "run", "--id", "clean", *shots, "--sites", "c,d" if CONTROL else "d", "--reduce", "concat", "--intermediate", "--", "cat")
    for order in ["drain", "dismiss"]:
        c.order("a-g0", order, "d", root=True)
    c.each(c.hosts("d"), c.down)
    done = c.work("ada", "a", "run", "--input", "job:clean", "--split", "file", "--reduce", "concat", "--output", "copy", "--", "cat", check=False, limit=75)
    if done.returncode == 124:
        return "the reader still waits after 75 s. " + " ".join(c.work("ada", "a", "status", "clean").stdout.split())
    if done.returncode == 0 and digest("copy") != digest("surveys/shots"):
        return "the reader exits 0 with other bytes"


main(case)
