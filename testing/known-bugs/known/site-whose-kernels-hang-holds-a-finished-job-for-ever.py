#!/usr/bin/env python3
"""B11, J27. There are two sites, and the kernel is quick. At one site it hangs, as on a dead file server. The other computes every chunk.
CONTROL=1: a chunk takes 0.2 s. SITES=abc: it takes that, and hangs at two sites of three."""
from lib import *
def case():
    sites = os.environ.get("SITES", "ab")
    with Lab(sites=sites) as L:
        write(L.apps / "etc/setup", "sleep 0.2" if CONTROL or sites != "ab" else "true")
        for site in sites[1:]: L.own_copy(site, L.apps / "etc", {"setup": "sleep 1000"})
        write(L.dir("a") / "count", f"#!/bin/sh\n. {L.apps}/etc/setup\necho row $GRIDSPAN_CHUNK\n", 0o755)
        r = L.sh("a", "gridspan run --id j --tasks 24 --reduce concat -o out -- ./count", t=70)
        if r.returncode: defect(f"exit {r.returncode} after 70 s: {last(L.sh('a', 'gridspan status j').said, 600)}")
main(case)
