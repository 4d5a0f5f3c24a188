#!/usr/bin/env python3
"""A site with a store host is removed by the row of operating.md, and its hosts are stopped. `doctor` must then find no problem.

CONTROL=1 dismisses the store host first.
"""
from lib import *


def case():
    c = Consortium({site: (1, 1, 1) for site in "abcd"})
    c.add_store("d-s0")
    if CONTROL:
        c.order("d-g0", "dismiss", "d/store/s0")
    for words in [("drain", "d"), ("dismiss", "d/replica/r0"), ("dismiss", "d")]:
        c.order("a-g0", *words, root=True)
    c.each([*c.hosts("d"), "d-s0"], c.down)
    if not within(20, lambda: c.order("a-g0", "doctor", check=False).returncode == 0, pause=2):
        return "doctor exits 1: " + " ".join(c.order("a-g0", "doctor", check=False).stdout.splitlines()[:2])


main(case)
