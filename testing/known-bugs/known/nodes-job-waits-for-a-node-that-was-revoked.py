#!/usr/bin/env python3
"""Only one site ever had two nodes. One of them is stopped and revoked, so it cannot come back. A job with --nodes 2 is then accepted.
CONTROL=1: the site never had a second node, and the job is refused."""
from lib import *
def case():
    with Lab(nodes={"a": 1 if CONTROL else 2, "b": 1, "c": 1}, slots=2) as L:
        run = "--nodes 2 --tasks 2 --reduce concat -o out -- echo hello"
        if not CONTROL:
            L.must("a", "gridspan run " + run); L.event(do="kill", what="host", site="a")
            gone = next(h for h in L.hosts("a") if until(lambda: not L.pid("a", h, "node"), 2)); need(L.operator("a", f"revoke a/node/{gone}").returncode == 0, "revoke failed"); time.sleep(5)
        r = L.sh("a", "gridspan run --id j " + run, t=80)
        if r.returncode == 137: defect("the job is accepted and still waits after 80 s. status says: " + last(L.sh("a", "gridspan status j").said))
main(case)
