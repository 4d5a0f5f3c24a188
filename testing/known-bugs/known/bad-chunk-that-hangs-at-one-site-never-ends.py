#!/usr/bin/env python3
"""A job has one chunk. It fails with an error at two sites, and hangs at the third. CONTROL=1: it fails there too."""
from lib import *
def case():
    with Lab() as L:
        write(L.dir("a") / "k", f"#!/bin/sh\n[ $GRIDSPAN_SITE = c ] && sleep {0 if CONTROL else 1000}\necho bad header >&2; exit 1\n", 0o755)
        r = L.sh("a", "gridspan run --id j --tasks 1 --reduce concat -o out -- ./k", t=100)
        if r.returncode == 137: defect("the job has not ended in 100 s. status says: " + last(L.sh("a", "gridspan status j").said))
main(case)
