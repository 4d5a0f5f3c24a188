#!/usr/bin/env python3
"""A job's model of 45 MB fits the gateways, and so does its chunk of 45 MB, but not both. The job is accepted, and neither
runs nor fails. CONTROL=1: the model has 2 MB."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--gateways", 1, "--memory-mib", 64) as lab:
        for site in "ab": lab.shrink(site, "gateway0", "128m")
        time.sleep(3); need(until(lambda: lab.all_vote("a", 3), 40), "a gateway did not come back")
        (lab.dir("a") / "velocity").write_bytes(os.urandom(2_000_000 if CONTROL else 45_000_000)); (lab.dir("a") / "line").write_bytes(os.urandom(45_000_000))
        r = lab.at("a", "run", "--id", "image", "--sites", "b", "--input", "line", "--split", "file", "--broadcast", "model=velocity", "--reduce", "concat", "-o", "image", "--", "md5sum", t=70)
        if r.returncode == 137: return f"after 70 s: {lab.must('a', 'status', 'image').stdout.splitlines()[-1]}"
        need(r.returncode == 0 or not CONTROL and "room" in r.stderr, r.stderr[-400:])

main(case)
