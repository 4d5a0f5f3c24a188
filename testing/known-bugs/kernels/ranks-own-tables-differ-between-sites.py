#!/usr/bin/env python3
"""Each rank reads its own part of a model, outside the job's folder. Site b has an old copy of the parts. CONTROL=1: all read the first too."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        parts = L.apps / "model"
        for rank in range(4): write(parts / str(rank), "new\n")
        L.own_copy("b", parts, {str(rank): "old\n" for rank in range(4)})
        first = f"cat {parts}/0 >/dev/null;" if CONTROL else ""
        r = L.sh("a", f"gridspan mpirun -n 4 -- sh -ec '{first} cat {parts}/$GRIDSPAN_RANK'")
        if r.returncode: return need(r.returncode == 1 and str(parts) in r.said, r.said)
        if "old" in r.stdout: defect(f"exit 0, and the ranks have read {sorted(r.stdout.split())}")
main(case)
