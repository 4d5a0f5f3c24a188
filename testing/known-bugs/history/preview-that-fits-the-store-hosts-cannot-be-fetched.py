#!/usr/bin/env python3
"""A job with a result of 80 MB fails on one shot. Its finished work is on the store hosts, which have gigabytes. But a
preview is made whole on a log host, which has 64 MB, so `fetch --partial` can never give that work.
CONTROL=1: the log hosts have 256 MB."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--stores", 2) as lab:
        for site in "abc":
            lab.shrink(site, "replica0", "256m" if CONTROL else "64m"); time.sleep(1); need(until(lambda: lab.all_vote("a", 3), 40), "a replica did not come back")
        time.sleep(5)
        lab.must("a", "submit", "--id", "image", "--tasks", 2, "--reduce", "sum:u32", "--cells", 20_000_000, "--", "sh", "-c",
                 "[ $GRIDSPAN_CHUNK = 0 ] || { sleep 3; exit 1; }; head -c 80000000 /dev/zero")
        need(lab.at("a", "wait", "image", t=80).returncode == 1, "the job did not fail")
        need(until(lambda: lab.status("a", "image").get("saved") == 1, 30), "no work was kept")
        fetched = lab.at("a", "fetch", "image", "--partial", "--output", lab.files / "so-far")
        need(fetched.returncode == 5 or "no room" in fetched.stderr, fetched.stderr)
        if fetched.returncode != 5: return f"exit {fetched.returncode}: {fetched.stderr.strip().replace(str(lab.world), '')}"

main(case)
