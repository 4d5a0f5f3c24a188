#!/usr/bin/env python3
"""A rank leaves its results in ~/.solver/results, as under any other launcher. CONTROL=1: in ~/solver/results,
which fails the job by name."""
from lib import *
def case():
    with Lab() as L:
        name = "solver" if CONTROL else ".solver"; write(L.dir("a") / "run", f"#!/bin/sh\nmkdir -p ~/{name}; head -c 3000000 /dev/urandom >~/{name}/results\n", 0o755)
        r = L.sh("a", "mkdir home work; cd work; HOME=$PWD/../home gridspan mpirun -n 1 ../run"); need(r.returncode != 137, "the job did not end")
        if r.returncode == 0 and name not in r.said and not list(L.dir("a").rglob("results")): defect(f"exit 0; 3 MB in ~/{name}/results are gone, and nothing was said")
main(case)
