#!/usr/bin/env python3
"""A 30 MB model gets `chmod g+w` while it is crossing a slow link. CONTROL=1: the input gets it, and not the model."""
from lib import *
def case():
    with Lab(mbit=40) as L:
        (L.dir("a") / "model").write_bytes(os.urandom(30_000_000)); write(L.dir("a") / "survey", "x" * 40)
        L.must("a", "gridspan submit --id j --sites b,c -i survey --split bytes:1 --broadcast model=model --reduce concat -- sh -c 'wc -c <{model}'; chmod g+w " + ("survey" if CONTROL else "model"))
        r = L.sh("a", "gridspan wait j && gridspan fetch j -o out", t=100); need(r.returncode != 137, "the job did not end")
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said, 250)}")
        need((L.dir("a") / "out").read_text() == "30000000\n" * 40, "a wrong result")
main(case)
