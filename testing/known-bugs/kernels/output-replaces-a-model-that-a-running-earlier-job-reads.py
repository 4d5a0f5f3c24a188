#!/usr/bin/env python3
"""A chain's first job reads a model in a folder that it is given. The last job's --output is that model, and it is submitted at once,
as in the guide. CONTROL=1: only once the first job has ended."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        model = write(L.apps / "project/model", "precious\n")
        L.must("a", f"gridspan submit --id first --tasks 1 --reduce concat -- sh -c 'sleep 5; cat $0/model' {model.parent}")
        if CONTROL: L.must("a", "gridspan wait first")
        r = L.sh("a", f"gridspan run --input job:first --split file --reduce concat -o {model} -- rev")
        if model.read_text() != "precious\n": defect(f"exit {r.returncode}, and the model has been replaced")
        need("would replace it" in r.said, r.said)
main(case)
