#!/usr/bin/env python3
"""A site is drained from one gateway, and the drain is undone from the other. Later that one is revoked. The drain lasted until
its `--undo`, so the site goes on getting work.

CONTROL=1 undoes the drain from the gateway that stays.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (2, 1, 0), "c": (1, 1, 1)})
    c.user("ada", "a-g0")

    def run():
        return c.work("ada", "a", "run", "--sites", "b", "--tasks", 1, "--reduce", "concat", "-o", "out", "--", "id", check=False, limit=25)

    c.order("b-g0", "drain", "b")
    c.order("b-g0" if CONTROL else "b-g1", "drain", "b", "--undo")
    # The revocation ends whatever the gateway has admitted.
    c.down("b-g1")
    c.nodes.append("b-n0")
    c.up("b-n0", secret=True)
    c.up("b-g1")
    c.wait_for_nodes("ada", "a")
    assert run().returncode == 0
    c.order("b-g0", "revoke", "b/gateway/g1")
    time.sleep(3)
    done = run()
    if done.returncode and "b is drained" in c.order("a-g0", "doctor", check=False).stdout:
        return f"the site is drained again: {done.stderr.strip().splitlines()[-2]}"
    assert done.returncode == 0


main(case)
