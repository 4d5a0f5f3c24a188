#!/usr/bin/env python3
"""J27, J1. A Monte Carlo kernel prints its hits, and three runs in four have none. Every host is sound.
CONTROL=1: the hits depend only on the chunk's number."""
from lib import *
def case():
    with Lab(sites=os.environ.get("SITES", "ab")) as L:
        draw = "$((GRIDSPAN_CHUNK * 37 % 256))" if CONTROL else "$(od -An -N1 -tu1 /dev/urandom)"
        write(L.dir("a") / "search", f"#!/bin/sh\nsleep 0.1\nx={draw}\n[ $x -lt 64 ] && echo hit $GRIDSPAN_CHUNK $x\nexit 0\n", 0o755)
        for job in range(4):
            r = L.sh("a", f"gridspan run --id j{job} --tasks 60 --reduce concat -o out -- ./search", t=30)
            if r.returncode: defect(f"job {job}: exit {r.returncode}: {last(r.said, 200)} || {last(L.sh('a', f'gridspan status j{job}').said, 700)}")
main(case)
