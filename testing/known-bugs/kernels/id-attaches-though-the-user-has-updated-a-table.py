#!/usr/bin/env python3
"""After a run the user updates a table on her own machine, and the nodes keep the old copy. She runs the same command under its id.
CONTROL=1: she gives another id, and is rightly told."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        write(L.apps / "tables/gain", "old\n"); L.own_copy("a", L.apps / "tables", {"gain": "old\n"})
        write(L.dir("a") / "k", f"#!/bin/sh\ncd {L.apps}/tables\ncat gain\n", 0o755)
        line = "gridspan run --id {} --tasks 2 --reduce concat -o out -- ./k".format
        L.must("a", line("night"))
        write(L.apps / "tables/gain", "new\n"); time.sleep(1)
        r = L.sh("a", line("other" if CONTROL else "night"))
        if r.returncode: return need("gain" in r.said, r.said)
        if (rows := (L.dir("a") / "out").read_text().split()) != ["new"] * 2: defect(f"exit 0 with {rows}")
main(case)
