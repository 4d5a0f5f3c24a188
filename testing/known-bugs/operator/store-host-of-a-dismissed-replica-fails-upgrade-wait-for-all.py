#!/usr/bin/env python3
"""A replica that has a store host is removed as the guide says: it is dismissed and stopped. Every replica that is left votes and has
its results, so `upgrade wait` must return at the other sites.

CONTROL=1 also dismisses the store host, which neither the guide nor any message asks for.
"""
from lib import *


def case():
    c = WithStores({site: (1, 1, 0) for site in "abcd"})
    if CONTROL:
        c.order("d-g0", "dismiss", "d/store/s0")
    c.order("a-g0", "dismiss", "d/replica/r0", root=True)
    c.down("d-r0")
    time.sleep(3)
    done = c.order("a-g0", "upgrade", "wait", "--timeout", "20s", check=False)
    if done.returncode:
        return f"`upgrade wait` exits {done.returncode}: {done.stderr.strip()}"


main(case)
