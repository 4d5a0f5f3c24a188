#!/usr/bin/env python3
"""Site b is drained. Its gateway's home is restored from an earlier backup, and admits a user before it has heard from another site.
Once all are in touch again, b must still be drained.

CONTROL=1 admits the user afterwards.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    shutil.copytree(c.home("b-g0"), "backup")
    c.order("b-g0", "drain", "b")
    c.each(c.gateways, c.down)
    shutil.rmtree(c.home("b-g0"))
    shutil.copytree("backup", c.home("b-g0"))
    c.up("b-g0")
    if not CONTROL:
        c.user("bob", "b-g0")
    c.each(["a-g0", "c-g0"], c.up)
    c.all_vote()
    time.sleep(3)
    if CONTROL:
        c.user("bob", "b-g0")
    if c.work("ada", "a", "run", "--tasks", 1, "--sites", "b", "--reduce", "concat", "--output", "out", "--", "echo", check=False, limit=12).returncode == 0:
        return "a job runs at the drained site, though nobody gave --undo"


main(case)
