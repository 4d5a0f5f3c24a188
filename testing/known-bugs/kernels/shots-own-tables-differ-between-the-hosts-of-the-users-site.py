#!/usr/bin/env python3
"""Each chunk reads a table of its own. One of the two hosts of the user's site has an old copy of their folder.
CONTROL=1: every chunk also reads the first table, so that two hosts report one path."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        tables = L.apps / "tables"
        for shot in range(12): write(tables / str(shot), "new\n")
        L.own_copy("a", tables, {str(shot): "old\n" for shot in range(12)}, hosts=L.hosts("a")[1:])
        write(L.dir("a") / "k", f"#!/bin/sh\nset -e\nsleep .5\n{f'cat {tables}/0 >/dev/null' if CONTROL else ''}\ncat {tables}/$GRIDSPAN_CHUNK\n", 0o755)
        r = L.sh("a", "gridspan run --tasks 12 --reduce concat -o out -- ./k")
        if r.returncode: return need(r.returncode == 1 and str(tables) in r.said, r.said)
        rows = (L.dir("a") / "out").read_text().split()
        if "old" in rows: defect(f"exit 0, with {rows.count('old')} chunks from one host's old tables and {rows.count('new')} from the other's new ones")
main(case)
