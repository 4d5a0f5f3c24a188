#!/usr/bin/env python3
"""J27, J1. There are two sites, and a shot takes 45 s. At one, the wrapper takes 0.2 s to find its program missing, and writes only a header.
CONTROL=1: a shot takes 10 s, and the two are compared."""
from lib import *
def case():
    with Lab(sites="ab", slots=2) as L:
        write(L.apps / "libexec/solver", f"#!/bin/sh\nsleep {10 if CONTROL else 45}\necho row $GRIDSPAN_CHUNK\n", 0o755); L.own_copy("b", L.apps / "libexec", {})
        write(L.dir("a") / "migrate", f"#!/bin/sh\necho '# shot' $GRIDSPAN_CHUNK\nsleep 0.2\n{L.apps}/libexec/solver\necho finished >&2\n", 0o755)
        r = L.sh("a", "gridspan run --id j --tasks 8 --reduce concat -o out -- ./migrate", t=200); need(r.returncode != 137, "the job did not end")
        if r.returncode and "no majority" in r.said: return  # Two sites cannot outvote each other, and the job says so.
        if r.returncode: defect(f"the job fails, though one site is sound: {last(r.said)}")
        if (rows := (L.dir("a") / "out").read_text().count("row")) != 8: defect(f"exit 0 with {rows} of 8 rows: {last(r.said, 200)}")
main(case)
