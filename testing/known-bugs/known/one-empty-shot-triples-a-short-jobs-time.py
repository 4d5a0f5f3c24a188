#!/usr/bin/env python3
"""J27. Two shots of 8 s run side by side, and one rightly has nothing to write. CONTROL=1: both write."""
from lib import *
def case():
    with Lab(sites="ab") as L:
        write(L.dir("a") / "pick", f"#!/bin/sh\necho >> {L.shared}/runs\nsleep 8\n[ $GRIDSPAN_CHUNK -lt {2 if CONTROL else 1} ] && echo pick $GRIDSPAN_CHUNK\nexit 0\n", 0o755)
        began = time.time(); L.must("a", "gridspan run --sites a --tasks 2 --reduce concat -o out -- ./pick", t=80); took = time.time() - began
        if took > 22: defect(f"two shots of 8 s on two slots took {took:.0f} s, and {len((L.shared / 'runs').read_text())} runs")
main(case)
