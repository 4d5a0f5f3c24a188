#!/usr/bin/env python3
"""L14, L17. Ada's job of priority 1 may run only at a site that is drained. Bob's MPI job asks for another site, which is idle.
CONTROL=1: her job has priority 0."""
from lib import CONTROL, Lab, defect, last, main, need


def case():
    with Lab(options=["--stores", 0]) as lab:
        need(lab.operator("c", "drain c").returncode == 0, "site c was not drained")
        lab.must("a", f"gridspan submit --sites c --priority {int(not CONTROL)} --tasks 4 --reduce concat -- echo shot", user="ada")
        run = lab.sh("a", "gridspan mpirun -n 2 --sites a echo rank", user="bob", t=40)
        if run.returncode:
            need(run.returncode == 137 and "ahead of it" in run.said, run.said)
            defect(f"every node has been idle for 40 s, and Bob's job has not started: {last(run.said)}")


main(case)
