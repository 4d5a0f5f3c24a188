#!/usr/bin/env python3
"""An argument names a model in a folder that the nodes list as `writable`, such as a project's scratch space. No kernel
writes it. The user replaces it while the first shots are running. CONTROL=1: it lies in a folder that kernels can only read, and the job fails."""
from lib import *
def case():
    with Lab() as L:
        model = write((L.apps if CONTROL else L.shared) / "velocity", "old\n")
        write(L.dir("a") / "migrate", f'#!/bin/sh\ncat "$1"; touch {L.shared}/began$GRIDSPAN_CHUNK; sleep 4\n', 0o755)
        job = L.spawn("a", f"gridspan run --id j --tasks 18 --reduce concat -o out -- ./migrate {model}", t=100)
        need(until(lambda: len(list(L.shared.glob("began*"))) >= 6, 60), "no progress"); time.sleep(1); model.write_text("new\n")
        r = L.finish(job); need(r.returncode != 137, "the job did not end")
        if r.returncode == 0 and len(set(got := (L.dir("a") / "out").read_text().split())) > 1:
            defect(f"exit 0, with {got.count('old')} chunks made from the old model and {got.count('new')} from the new")
main(case)
