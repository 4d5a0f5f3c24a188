#!/usr/bin/env python3
"""Each replica has a disk of 160 MB. Bob fills them with a job, cancels it, and is revoked. Ada's job, which ran before, then
cannot. CONTROL=1: Bob removes his job before he is revoked."""
from lib import *
def case():
    with Lab() as L:
        for x in L.sites:
            data = L.host(x, "replica0") / "replica0"; pid = L.pid(x, "replica0", "replica"); os.kill(pid, signal.SIGSTOP)
            L.on_host(x, "replica0", f"cp -a {data} {data}.x; mount -t tmpfs -o size=160m small {data}; cp -a {data}.x/. {data}", role="replica"); os.kill(pid, signal.SIGKILL)
        time.sleep(3); need(until(lambda: L.slots() == 6, 40), "the replicas did not come back")
        job = lambda name: f"gridspan run -o out --id {name} --tasks 1 --reduce sum:u32 --cells 5000000 -- head -c 20000000 /dev/urandom"
        need(until(lambda: L.sh("a", job("first"), user="ada").returncode == 0, 30), "Ada's job does not run"); L.must("a", "gridspan remove first", user="ada")
        L.sh("a", "gridspan run -o wide --id wide --tasks 120 --reduce concat -- head -c 5000000 /dev/urandom", user="bob", t=20); L.sh("a", "gridspan cancel wide", user="bob"); time.sleep(3)
        if CONTROL: L.must("a", "gridspan remove wide", user="bob")
        L.operator("a", "queue cancel bob --all"); need(L.operator("a", "revoke a/user/bob").returncode == 0, "revoke failed"); tries = []
        if not until(lambda: tries.append(L.sh("a", job("second"), user="ada")) or tries[-1].returncode == 0, 60, every=3):
            defect(f"60 s after Bob was revoked, Ada's job of 20 MB exits {tries[-1].returncode}: {last(tries[-1].said, 200)}")
main(case)
