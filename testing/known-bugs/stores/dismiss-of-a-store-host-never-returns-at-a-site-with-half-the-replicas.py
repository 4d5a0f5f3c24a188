#!/usr/bin/env python3
"""No fault. Four replicas, of which site a has two. All have every result, and a's operator dismisses a store host.
The command must return, or refuse. CONTROL=1: there is a fifth replica."""
from lib import *


def case():
    c = WithStores({"a": (1, 2, 1), "b": (1, 2 if CONTROL else 1, 1), "c": (1, 1, 0)}, stores=["a-s0"])
    c.random_result("night", 8)
    c.all_whole()
    done = c.dismiss("a-s0", check=False, limit=45)
    if done.returncode == 124:
        return f"all {len(c.whole())} replicas have every result, and dismiss still waits after 45 s: {done.stderr.strip()}"


main(case)
