#!/usr/bin/env python3
"""A lease's first unsaved step takes 35 s. Its result is saved nowhere, and would not fit the replicas. It must come back.
CONTROL=1: the step takes 5 s."""
import os

from lib import CONTROL, Lab, main, need, topology, until

PROGRAM = f"""
import time, gridspan, numpy
def shot(chunk):
    time.sleep({5 if CONTROL else 35})
    return numpy.ones(40_000_000, "f4")
with gridspan.lease(slots=1) as lease:
    print(lease.submit(shot, save=False, tasks=1, dtype="f4", shape=40_000_000, software=False).result(80)[0])
"""


def case():
    python = os.environ["WHEEL_VENV"]
    with Lab(topology("abc", nodes=1, mbit=1000), "--stores", 0, "--readable", python) as lab:
        for site in "abc":
            lab.shrink(site, "replica0", "256m")
            need(until(lambda: lab.all_vote("a", 3), 40), "a replica did not come back")
        (lab.dir("a") / "step.py").write_text(PROGRAM)
        run = lab.sh("a", f"{python}/bin/python step.py", t=100)
        if run.stdout != "1.0\n":
            need("replicas" in run.stderr, run.stderr)
            return "the step fails: " + run.stderr.splitlines()[-1]
    return None


main(case)
