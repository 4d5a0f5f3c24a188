#!/usr/bin/env python3
"""One site's firewall passes TCP, and of UDP only 100 kB a second. CONTROL=1: it drops all UDP.
Needs nft."""
from lib import *
def case():
    with Lab() as L:
        (L.dir("a") / "survey").write_bytes(os.urandom(20_000_000))
        when = "" if CONTROL else "limit rate over 100 kbytes/second"
        for host in L.hosts("a", "gateway"):
            write(L.root / "rules", f"table ip wall {{\n chain i {{ type filter hook input priority 0; ip saddr != 10.1.0.0/16 ip saddr != 127.0.0.0/8 meta l4proto udp {when} drop; }}\n"
                  f" chain o {{ type filter hook postrouting priority 0; ip daddr != 10.1.0.0/16 ip daddr != 127.0.0.0/8 meta l4proto udp {when} drop; }}\n}}\n")
            L.must("a", f"nft -f {L.root}/rules", host=host)
        time.sleep(8); tries = []
        def run(): tries.append(L.sh("a", "gridspan run --id j --sites b,c -i survey --split bytes:1MB --reduce concat -o out -- cat && cmp survey out", t=75)); return tries[-1].returncode == 0
        if not until(run, 70):
            defect(f"TCP is open, and a copy of 20 MB that needs 2 s had not ended after 70 s (exits {[x.returncode for x in tries]}); doctor exits {L.operator('a', 'doctor').returncode}. {last(tries[-1].said, 200)}")
main(case)
