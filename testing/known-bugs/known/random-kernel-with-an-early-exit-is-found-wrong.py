#!/usr/bin/env python3
"""J27. A Monte Carlo kernel rejects two draws in three at once, with one line. Otherwise it works for 1.5 s and prints 51. Every host is sound.
CONTROL=1: the draw depends only on the chunk's number."""
from lib import *
def case():
    with Lab() as L:
        draw = "$((GRIDSPAN_CHUNK * 37 % 256))" if CONTROL else "$(od -An -N1 -tu1 /dev/urandom)"
        write(L.dir("a") / "sample", f"#!/bin/sh\n[ {draw} -lt 80 ] && {{ sleep 1.5; seq 50; }}\necho draw $GRIDSPAN_CHUNK\n", 0o755)
        for job in range(6):
            r = L.sh("a", f"gridspan run --id j{job} --tasks 40 --reduce concat -o out -- ./sample", t=30)
            if r.returncode: defect(f"job {job}: exit {r.returncode}: {last(r.said)}")
main(case)
