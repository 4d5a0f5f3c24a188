#!/usr/bin/env python3
"""Each chunk reads a table of its own, and site b has an old copy of their folder. The last chunk never ends, so the job is cancelled
and the rest fetched. CONTROL=1: every chunk also reads the first table."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        tables = L.apps / "tables"
        for shot in range(8): write(tables / str(shot), "new\n")
        L.own_copy("b", tables, {str(shot): "old\n" for shot in range(8)})
        first = f"cat {tables}/0 >/dev/null" if CONTROL else ""
        write(L.dir("a") / "k", f"#!/bin/sh\nsleep $((GRIDSPAN_CHUNK == 7 ? 999 : 1))\n{first}\ncat {tables}/$GRIDSPAN_CHUNK\n", 0o755)
        L.must("a", "gridspan submit --id night --tasks 8 --reduce concat -- ./k")
        need(until(lambda: L.status("a", "night").get("computed") == 7, 40), "the chunks were not computed")
        r = L.sh("a", "gridspan cancel night >&2; gridspan fetch night --partial -o /dev/stdout")
        if r.returncode == 5 and "old" in r.stdout: defect(f"the preview is said only to lack chunks, and has the rows {r.stdout.split()}")
        need(r.returncode == 5 or str(tables) in r.said, r.said)
main(case)
