#!/usr/bin/env python3
"""Two jobs of a chain each broadcast a model of 40 MB, and the gateways have room for one at a time. A site is lost. The
second job holds its model while it waits for the first one's lost outputs, whose repair waits for that room.
CONTROL=1: the models have 10 MB."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--gateways", 1, "--memory-mib", 64) as lab:
        for site in "abc": lab.shrink(site, "gateway0", "128m")
        time.sleep(3); need(until(lambda: lab.all_vote("a", 3), 40), "a gateway did not come back")
        for name in ("filter", "velocity"): (lab.dir("a") / name).write_bytes(os.urandom(10_000_000 if CONTROL else 40_000_000))
        lab.must("a", "submit", "--id", "clean", "--tasks", 18, "--broadcast", "model=filter", "--reduce", "concat", "--intermediate", "--", "sh", "-c", "sleep 1; echo $GRIDSPAN_CHUNK")
        lab.must("a", "wait", "clean"); lab.event(do="kill", what="site", site="c"); need(until(lambda: lab.status("a", "clean"), 30), "no scheduler")
        lab.must("a", "submit", "--id", "image", "--input", "job:clean", "--split", "file", "--broadcast", "model=velocity", "--reduce", "concat", "--", "cat")
        if lab.at("a", "wait", "image", t=80).returncode:
            return "; ".join(f"{job}: {lab.must('a', 'status', job).stdout.splitlines()[-1]}" for job in ("clean", "image"))

main(case)
