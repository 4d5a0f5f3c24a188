#!/usr/bin/env python3
"""A gateway gets an empty cache disk, so an intermediate job's outputs are computed again. No file has changed, and `status` must not say that one was wrong.

CONTROL=1 keeps the cache.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(1 << 20))
    c.work("ada", "a", "run", "--id", "clean", "--input", "surveys/shots", "--split", "bytes:100000", "--sites", "b", "--reduce", "concat", "--intermediate", "--", "cat")
    c.down("b-g0")
    if not CONTROL:
        shutil.rmtree(c.data("b-g0") + "/cache")
    c.up("b-g0")
    c.work("ada", "a", "run", "--input", "job:clean", "--split", "file", "--reduce", "concat", "--output", "copy", "--", "cat")
    for line in c.work("ada", "a", "status", "clean").stdout.splitlines():
        if "wrong version" in line:
            return f"status says: {line}"


main(case)
