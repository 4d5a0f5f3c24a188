#!/usr/bin/env python3
"""The solver that a kernel's script starts is replaced in mid-run, as by make. CONTROL=1: the job runs on nodes, and rightly fails."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        gate = L.shared / "gate"; gate.mkdir(); gate.chmod(0o777)
        write(L.apps / "solver", "#!/bin/sh\necho old\n", 0o755)
        write(L.dir("a") / "k", f"#!/bin/sh\nset -e\nif [ $GRIDSPAN_CHUNK = 2 ]; then : >{gate}/half; until [ -e {gate}/go ]; do sleep .1; done; fi\n"
              f"{L.apps}/solver\n", 0o755)
        run = L.spawn("a", f"gridspan run {'' if CONTROL else '--local -j 1'} --tasks 16 --reduce concat -o out -- ./k")
        need(until((gate / "half").exists, 40), "the job did not begin")
        write(L.apps / "built", "#!/bin/sh\necho new\n", 0o755).rename(L.apps / "solver"); write(gate / "go", "")
        if L.finish(run).returncode: return need("solver" in run.said, run.said)
        rows = (L.dir("a") / "out").read_text().split()
        if len(set(rows)) > 1: defect(f"exit 0 with {rows.count('old')} chunks of the old solver and {rows.count('new')} of the new")
main(case)
