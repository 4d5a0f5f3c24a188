#!/usr/bin/env python3
"""Chunks take a twentieth of a second, but one is large: it fails at one of two sites, as for want of memory, and takes 90 s at the other.
CONTROL=1: it takes 10 s there."""
from lib import *
def case():
    with Lab() as L:
        write(L.dir("a") / "k", f"#!/bin/sh\nsleep .05\nif [ $GRIDSPAN_CHUNK = 7 ]; then [ $GRIDSPAN_SITE = c ] || {{ echo out of memory >&2; exit 1; }}; sleep {10 if CONTROL else 90}; fi\necho $GRIDSPAN_CHUNK\n", 0o755)
        r = L.sh("a", "gridspan run --id j --sites a,c --tasks 60 --reduce concat -o out -- ./k", t=150); need(r.returncode != 137, "the job did not end")
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said, 220)}")
main(case)
