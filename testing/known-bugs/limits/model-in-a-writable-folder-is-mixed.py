#!/usr/bin/env python3
"""Kernels only read a model, which lies in a folder that the operator lists as `writable`. It is written again in mid-job.
CONTROL=1: it lies in a `readable` folder."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        model = write((L.apps if CONTROL else L.shared) / "models/velocity", "old\n")
        r = with_a_change_half_way(L, 'cat "$MODEL"', lambda: write(model, "new\n"), f"-x MODEL={model}")
        if r.returncode: return need("has changed" in r.said, r.said)
        if len(set(r.rows)) > 1: defect(f"exit 0 with rows {r.rows}, though no kernel writes to the model and the job names it")
main(case)
