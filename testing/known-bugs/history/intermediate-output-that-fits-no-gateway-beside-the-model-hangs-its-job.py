#!/usr/bin/env python3
"""A job's model of 45 MB fits the gateways, and so does its `--intermediate` output of 55 MB, but not both. The caches, on
the nodes, have room. The job neither ends nor fails. CONTROL=1: the model has 2 MB."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--gateways", 1, "--memory-mib", 64, "--cache-on-nodes", "--cache-mib", 500) as lab:
        lab.shrink("a", "gateway0", "128m"); time.sleep(3); need(until(lambda: lab.all_vote("a", 3), 40), "the gateway did not come back")
        (lab.dir("a") / "filter").write_bytes(os.urandom(2_000_000 if CONTROL else 45_000_000))
        lab.must("a", "submit", "--id", "clean", "--sites", "a", "--tasks", 1, "--broadcast", "model=filter", "--reduce", "concat", "--intermediate", "--", "head", "-c", 55_000_000, "/dev/zero")
        r = lab.at("a", "wait", "clean", t=70)
        if r.returncode == 137: return f"after 70 s: {lab.must('a', 'status', 'clean').stdout.splitlines()[-1]}"
        need(r.returncode == 0 or not CONTROL and "room" in r.stderr, r.stderr[-400:])

main(case)
