#!/usr/bin/env python3
"""For a while, large packets from the user's host to one gateway are lost, as behind a wrong MTU. The command turns to the other
gateway, the job is done, and the user removes it. Then TCP delivers the first attempt. CONTROL=1: nothing is lost. Needs nft."""
from lib import *
def case():
    with Lab() as L:
        write(L.root / "rules", "table ip hole { set first { type inet_service; size 1; flags dynamic; }\n chain o { type filter hook output priority 0;\n"
              " ip length > 3000 add @first { tcp sport }; tcp sport @first drop; }\n}\n")
        if not CONTROL: L.must("a", f"nft -f {L.root}/rules")
        runs = L.shared / "runs"; count = lambda: len(runs.read_text().split())
        L.must("a", f"gridspan run --id j --tasks 1 --reduce concat -o out -x NOTE={'x' * 4000} -- sh -c 'cd {L.shared}; echo ran >>runs; echo hello' && gridspan remove j")
        before = count(); need(not L.status("a", "j"), "the job was not removed")
        if not CONTROL: L.must("a", "nft delete table ip hole")
        if until(lambda: L.status("a", "j"), 20):
            time.sleep(3); r = L.sh("a", "gridspan run --id j --tasks 1 --reduce concat -o out -- echo next")
            defect(f"the removed job is back, and its kernel ran {count() - before} more time(s). Another job under the freed id exits {r.returncode}: {last(r.said, 120)}")
main(case)
