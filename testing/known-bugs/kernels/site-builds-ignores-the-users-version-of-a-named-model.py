#!/usr/bin/env python3
"""An argument names a model that the user has updated, and of which the nodes still have the old copy. The job has --site-builds.
CONTROL=1: it has not."""
from lib import *
def case():
    with Lab(nodes={"a": 0, "b": 2, "c": 0}) as L:
        model = write(L.apps / "models/velocity.txt", "new\n")
        L.own_copy("b", model.parent, {model.name: "old\n"})
        job = f"{'' if CONTROL else '--site-builds'} --tasks 4 --reduce concat -o /dev/stdout -- cat {model}"
        need(L.must("a", f"gridspan run --local {job}").stdout == "new\n" * 4, "--local is wrong")
        r = L.sh("a", f"gridspan run {job}", t=90)
        if r.returncode: return need(r.returncode == 1 and str(model) in r.said, r.said)
        if "old" in r.stdout: defect("exit 0, with every chunk from the nodes' old model; --local uses the one that the argument names")
main(case)
