#!/usr/bin/env python3
"""A rank has written, synced and closed a file in the job's folder. The operator revokes the user, and invites them again.
CONTROL=1: the operator cancels the job."""
from lib import *
def case():
    with Lab() as L:
        write(L.dir("a") / "work/run", f"#!/bin/sh\nhead -c 3000000 /dev/urandom >step1.bin; sync step1.bin; touch {L.shared}/written; sleep 300\n", 0o755)
        job = L.spawn("a", "cd work; gridspan mpirun --id j -n 1 --sites b ./run", user="ada", t=90)
        need(until((L.shared / "written").exists, 40), "the rank did not run"); time.sleep(3)
        need(L.operator("a", "queue cancel ada j" if CONTROL else "revoke a/user/ada").returncode == 0, "the order failed"); r = L.finish(job)
        is_back = lambda: [p for p in L.dir("a").rglob("step1.bin") if p.stat().st_size == 3000000]
        if is_back(): return
        invitation = L.operator("a", "invite --existing a/user/ada").stdout.strip()
        again = L.sh("a", f"export GRIDSPAN_HOME=$PWD/ada; gridspan join {invitation} && gridspan fetch j --output fetched") if invitation else None
        kept = [p for p in L.world.glob("sites/*/hosts/replica0/replica0/blob_store/*") if p.is_file() and p.stat().st_size >= 3000000]
        if not is_back() and not kept: defect(f"step1.bin is neither in the folder nor on any replica. mpirun exits {r.returncode}: {last(r.said, 200)}")
main(case)
