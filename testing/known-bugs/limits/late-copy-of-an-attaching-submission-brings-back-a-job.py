#!/usr/bin/env python3
"""The user repeats a `submit`, which attaches. Its first copy is held up on the way to one gateway. She cancels and removes the job,
the leading replica restarts, and the copy arrives. CONTROL=1: no replica restarts. Needs nft."""
from lib import *
def case():
    with Lab(nodes=1) as L:
        submit = f"gridspan submit --id night --tasks 1 --reduce concat -x NOTE={'x' * 6000} -- sleep 600"; L.must("a", submit)
        write(L.root / "rules", "table ip hole { set first { type inet_service; size 1; flags dynamic; }\n chain o { type filter hook output priority 0;\n"
              " ip length > 3000 add @first { tcp sport }; tcp sport @first drop; }\n}\n")
        L.must("a", f"nft -f {L.root}/rules; {submit}; gridspan cancel night; gridspan remove night; nft list table ip hole | grep elements")
        if not CONTROL: L.event(do="kill", what="scheduler", for_s=1); time.sleep(2)
        need(until(lambda: "no job" in L.sh("a", "gridspan status night").said, 30), "it was not removed")
        L.must("a", "nft delete table ip hole")
        if back := until(lambda: L.status("a", "night"), 30): defect(f"the job was cancelled and removed, no command runs, and it is {back['state']} again as number {back['number']}")
main(case)
