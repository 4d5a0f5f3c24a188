#!/usr/bin/env python3
"""A job broadcasts the result of one that has not ended. That turns out to fit no gateway. The room is judged only at
the submission, when an empty file stands in for it, so the job neither fails nor ends.
CONTROL=1: the first job has ended before the second is submitted, which is then refused with the sizes."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--gateways", 1, "--memory-mib", 64) as lab:
        for site in "abc": lab.shrink(site, "gateway0", "128m")
        time.sleep(3); need(until(lambda: lab.all_vote("a", 3), 40), "a gateway did not come back")
        lab.must("a", "submit", "--id", "model", "--tasks", 8, "--reduce", "concat", "--", "sh", "-c", "sleep 3; head -c 20000000 /dev/zero")
        if CONTROL: lab.must("a", "wait", "model")
        submitted = lab.at("a", "submit", "--id", "image", "--tasks", 4, "--broadcast", "model=job:model", "--reduce", "concat", "--", "wc", "-c", "{model}")
        if submitted.returncode == 2 and "room" in submitted.stderr: return say(submitted.stderr)
        need(submitted.returncode == 0, submitted.stderr); lab.must("a", "wait", "model")
        waited = lab.at("a", "wait", "image", t=75); say(waited.stderr[-400:])
        if waited.returncode not in (0, 1): return f"it still waits: {lab.must('a', 'status', 'image').stdout.splitlines()[-1]}"

main(case)
