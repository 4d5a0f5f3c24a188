#!/usr/bin/env python3
"""Ranks hold all slots. Another user's job is admitted, reserves the replicas' room for its image, and waits for slots.
Rank 0 then runs a job, which waits for that room. None of the three ever ends. CONTROL=1: the replicas have room for both."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--stores", 0, "--readable", Path(G).resolve().parent) as lab:
        for site in "abc": lab.shrink(site, "replica0", "1g" if CONTROL else "256m"); time.sleep(1); need(until(lambda: lab.all_vote("a", 3), 40), "a replica did not come back")
        job = "--tasks 2 --reduce sum:u32 --cells 12000000 -- head -c 48000000 /dev/zero"
        night = lab.program("night.sh", f"mkdir first 2>/dev/null || {{ until [ -e over ]; do sleep 1; done; exit; }}\necho begun; sleep 8\n"
                            f"{G} submit --id step {job} && {G} wait step 2>/dev/null; touch over\n")
        homes = dict(a=None, b=lab.home("b", "bo@b"))
        ranks = lab.spawn("a", "gridspan", "mpirun", "-n", 6, "sh", night, t=75); need(ranks.stdout.readline() == "begun\n", "the ranks did not start")
        lab.must("b", "submit", "--id", "other", *job.split(), home=homes["b"])
        if ranks.wait(): return "; ".join(f"{id}: {lab.must(site, 'status', id, home=homes[site]).stdout.splitlines()[-1]}" for site, id in (("a", "step"), ("b", "other")))

main(case)
