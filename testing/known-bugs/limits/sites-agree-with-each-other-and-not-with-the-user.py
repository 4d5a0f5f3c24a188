#!/usr/bin/env python3
"""The user has corrected a table that an installed solver reads, on her own machine. All nodes have the old one.
CONTROL=1: the nodes have hers."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        write(L.apps / "tables/t", "new\n"); cc(L.apps / "solver", f'#include <stdio.h>\nint main() {{ char w[9]; fscanf(fopen("{L.apps}/tables/t", "r"), "%s", w); puts(w); }}')
        for site in "ab": L.own_copy(site, L.apps / "tables", {"t": "new\n" if CONTROL else "old\n"})
        L.must("a", f"gridspan run --local --tasks 4 --reduce concat -o local -- {L.apps}/solver")
        r = L.sh("a", f"gridspan run --tasks 4 --reduce concat -o out -- {L.apps}/solver")
        if r.returncode: return need("tables/t" in r.said, r.said)
        got, wanted = ((L.dir("a") / it).read_text().split() for it in ("out", "local"))
        if got != wanted: defect(f"exit 0 with {got}, where --local gives {wanted}")
main(case)
