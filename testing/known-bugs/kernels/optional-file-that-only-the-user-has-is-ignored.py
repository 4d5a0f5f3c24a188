#!/usr/bin/env python3
"""The user has added an optional file of settings on her own machine. The nodes lack it, and use the default. CONTROL=1: they have it."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        write(L.apps / "tables/gain", "2\n")
        for site in "ab": L.own_copy(site, L.apps / "tables", {"gain": "2\n"} if CONTROL else {})
        write(L.dir("a") / "k", f"#!/bin/sh\ncd {L.apps}/tables\nif [ -e gain ]; then cat gain; else echo 1; fi\n", 0o755)
        L.must("a", "gridspan run --local --tasks 4 --reduce concat -o local -- ./k")
        r = L.sh("a", "gridspan run --tasks 4 --reduce concat -o out -- ./k")
        if r.returncode: return need("tables/gain" in r.said, r.said)
        got, wanted = ((L.dir("a") / it).read_text().split() for it in ("out", "local"))
        if got != wanted: defect(f"exit 0 with {got}, where --local gives {wanted}")
main(case)
