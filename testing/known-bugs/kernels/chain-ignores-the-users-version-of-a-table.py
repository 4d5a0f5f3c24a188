#!/usr/bin/env python3
"""The user has updated a table on her own machine, and the nodes have an old copy. She submits the job that reads it, and runs the next
of the chain. CONTROL=1: she waits for the first too, and is rightly told."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        write(L.apps / "tables/gain", "new\n"); L.own_copy("a", L.apps / "tables", {"gain": "old\n"})
        write(L.dir("a") / "k", f"#!/bin/sh\ncd {L.apps}/tables\ncat gain\n", 0o755)
        r = L.sh("a", f"set -e; gridspan submit --id first --tasks 2 --reduce concat --intermediate -- ./k; {'gridspan wait first;' * CONTROL} "
                      "gridspan run --input job:first --split file --reduce concat -o out -- cat")
        if r.returncode: return need("another version" in r.said, r.said)
        if (rows := (L.dir("a") / "out").read_text().split()) != ["new"] * 2: defect(f"exit 0 with {rows}")
main(case)
