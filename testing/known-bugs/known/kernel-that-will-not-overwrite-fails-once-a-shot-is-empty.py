#!/usr/bin/env python3
"""J27. A kernel makes a folder for each shot, and fails if it is there. Most shots have nothing to print. There is no fault.
CONTROL=1: all print."""
from lib import *
def case():
    with Lab(sites="ab") as L:
        write(L.dir("a") / "pick", f"#!/bin/sh\nmkdir {L.shared}/shot$GRIDSPAN_CHUNK || exit 1\nsleep 0.3\n[ $GRIDSPAN_CHUNK -lt {16 if CONTROL else 4} ] && echo pick $GRIDSPAN_CHUNK\nexit 0\n", 0o755)
        r = L.sh("a", "gridspan run --id j --sites a --tasks 16 --reduce concat -o out -- ./pick", t=40)
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said)}")
main(case)
