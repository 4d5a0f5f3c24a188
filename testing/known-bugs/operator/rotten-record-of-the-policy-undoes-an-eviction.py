#!/usr/bin/env python3
"""A site with one gateway evicts a job for good. One bit of `policy-in-force` rots, and the gateway restarts.
The job must stay out, or `doctor` must tell the operator.

CONTROL=1 restarts it without the rot.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 0), "c": (1, 1, 0)})
    c.user("eve", "b-g0")
    c.wait_for_nodes("eve", "b")

    def runs():
        return "night" in c.order("a-g0", "site", "jobs", check=False).stdout

    c.work("eve", "b", "submit", "--id", "night", "--tasks", 9, "--reduce", "concat", "--", "sleep", "100")
    until("the job runs", runs)
    c.order("a-g0", "site", "evict", "eve@b", "night")
    c.kill("a-g0")
    with open(f"{c.home('a-g0')}/policy-in-force", "r+b") as file:
        record = bytearray(file.read())
        record[len(record) // 2] ^= not CONTROL
        file.seek(0)
        file.write(record)
    c.up("a-g0")
    if within(15, runs) and "policy" not in c.order("a-g0", "doctor", check=False).stdout:
        return "the evicted job runs at the site again, and `doctor` says nothing of it"


main(case)
