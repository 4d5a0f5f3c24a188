#!/usr/bin/env python3
"""The consortium is older than its first secrets (a week by default, 10 s here). A site with two gateways is added as docs/guide/operating.md says:
edit the file, `init` on the offline machine, and `up` on its hosts at once. Its firewall opens two seconds later. It must take part. Needs `nft`.

CONTROL=1 has the first secrets last a day.
"""
from lib import *


def case():
    began = time.time()
    c = Consortium({site: (1, 1, 0) for site in "abc"}, init=["--expires", "1day" if CONTROL else "10s"], round_trip=0.05)
    c.user("ada", "a-g0")
    time.sleep(max(0, began + 12 - time.time()))
    c.list_gateway("d-g0")
    c.list_gateway("d-g1")
    c.nodes.append("d-n0")
    c.init()
    c.gs("add table ip wall; add chain ip wall out { type filter hook output priority 0; }; add rule ip wall out tcp dport 23701-23799 tcp flags syn reject with tcp reset", program="nft")
    c.each(c.hosts("d"), lambda host: c.up(host, secret=True))
    time.sleep(2)
    c.gs("delete table ip wall", program="nft")
    has_joined = lambda: any(it["site"] == "d" and it["nodes"] for it in c.status("ada", "a").get("sites", []))
    if within(20, has_joined):
        return None
    doctor = c.order("d-g0", "doctor", check=False).stdout.splitlines()
    c.init()
    for host in c.hosts("d"):
        c.down(host)
        c.up(host, secret=True)
    if not within(15, has_joined):
        return f"every `up` exits 0, but d never meets the others, even after a restart with a new secret. doctor at d: {[it for it in doctor if 'expired' in it][:1] or doctor[0]}"


main(case)
