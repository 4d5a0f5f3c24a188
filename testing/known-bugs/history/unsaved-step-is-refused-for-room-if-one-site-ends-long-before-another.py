#!/usr/bin/env python3
"""An unsaved step, whose result would not fit the replicas, has a dead shot at one site and a shot of 38 s at another.
It must come back. CONTROL=1: both take that long."""
from lib import *

PROGRAM = f"""
import time, gridspan, numpy
def shot(chunk):
    time.sleep(38 if {CONTROL} or chunk.number else 0)
    return numpy.ones(4_000_000, "f4")
with gridspan.lease(slots=3) as lease:
    print(lease.submit(shot, save=False, tasks=3, dtype="f4", shape=4_000_000, software=False).result(90)[0])
"""

def case():
    python = os.environ["WHEEL_VENV"]
    with Lab(topology(nodes=1, mbit=1000), "--stores", 0, "--readable", python) as lab:
        for site in "abc": lab.shrink(site, "replica0", "40m"); need(until(lambda: lab.all_vote("a", 3), 40), "a replica did not come back")
        (lab.dir("a") / "step.py").write_text(PROGRAM); r = lab.sh("a", f"{python}/bin/python step.py", t=100)
        if r.stdout != "3.0\n": need("replicas" in r.stderr, r.stderr); return "the step fails: " + r.stderr.splitlines()[-1]

main(case)
