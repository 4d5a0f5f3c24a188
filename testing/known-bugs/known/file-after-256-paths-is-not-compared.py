#!/usr/bin/env python3
"""The arguments name 300 small tables, and then a model that differs at one site.
CONTROL=1: they name 10 tables, and the same difference fails the job."""
from lib import *
def case():
    with Lab() as L:
        tables = " ".join(str(write(L.apps / f"tables/{i:03}", "1\n")) for i in range(10 if CONTROL else 300))
        write(L.apps / "velocity/model", "new\n"); L.own_copy("c", L.apps / "velocity", {"model": "old\n"})
        write(L.dir("a") / "migrate", '#!/bin/sh\nsleep 0.3\ncat "$1"\n', 0o755)
        r = L.sh("a", f"gridspan run --tasks 60 --reduce concat -o out -- ./migrate {L.apps}/velocity/model {tables}", t=100)
        need(r.returncode != 137, "the job did not end")
        if r.returncode == 0 and len(set(got := (L.dir("a") / "out").read_text().split())) > 1:
            defect(f"exit 0, with {got.count('new')} chunks made from one model and {got.count('old')} from another, though an argument names the file")
main(case)
