#!/usr/bin/env python3
"""The caches are on the nodes and have gigabytes. An `--intermediate` output of 100 MB must first lie whole in the store of
a gateway, which has 64 MB. The job neither ends nor fails, and nothing names the cause.
CONTROL=1: the output is saved, and passes the same gateways."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--gateways", 1, "--memory-mib", 64, "--cache-on-nodes") as lab:
        for site in "abc": lab.shrink(site, "gateway0", "128m")
        time.sleep(3); need(until(lambda: lab.all_vote("a", 3), 40), "a gateway did not come back")
        lab.must("a", "submit", "--id", "clean", "--tasks", 1, "--reduce", "concat", *([] if CONTROL else ["--intermediate"]), "--", "head", "-c", 100_000_000, "/dev/zero")
        waited = lab.at("a", "wait", "clean", t=85)
        if waited.returncode == 0 or waited.returncode == 1 and "room" in waited.stderr: return None
        return f"after 85 s: {' '.join(lab.must('a', 'status', 'clean').stdout.split())} {lab.must('a', 'logs', 'clean').stdout[-200:]}"

main(case)
