#!/usr/bin/env python3
"""A `sum:su` image of 42 MB, on replicas whose log hosts have 64 MB and whose store hosts have gigabytes. The log host
makes two whole scratch copies of a sum of traces on its own disk, so the job is accepted and waits for ever.
CONTROL=1: the same outputs are put end to end, which makes a result of twice the size."""
from lib import *

KERNEL = r"""
#include <stdio.h>
int main(void) { static int trace[1060] = {[28] = 1000 << 16, [29] = 4000}; for (int i = 1; i <= 10000; i++) { trace[0] = trace[5] = i; fwrite(trace, 4, 1060, stdout); } }"""

def case():
    with Lab(topology(mbit=2000), "--stores", 2) as lab:
        for site in "abc":
            lab.shrink(site, "replica0", "64m"); time.sleep(1); need(until(lambda: lab.all_vote("a", 3), 40), "a replica did not come back")
        time.sleep(5)
        lab.must("a", "submit", "--id", "image", "--tasks", 2, "--reduce", "concat:su" if CONTROL else "sum:su", "--", lab.cc("kernel", KERNEL))
        code = lab.at("a", "wait", "image", t=65).returncode
        said = lab.must("a", "status", "image").stdout.splitlines()[-1].replace(str(lab.world), "")
        need(code == 0 or "no room" in said, said)
        if code: return f"the store hosts have room, and the job waits: {said}"

main(case)
