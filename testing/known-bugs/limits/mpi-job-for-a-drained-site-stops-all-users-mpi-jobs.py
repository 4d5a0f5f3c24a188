#!/usr/bin/env python3
"""L17. Ada's MPI job asks for a site that is drained. Bob's asks for another site, which is idle. CONTROL=1: no site is drained."""
from lib import CONTROL, Lab, defect, last, main, need, until


def case():
    with Lab(options=["--stores", 0]) as lab:
        need(CONTROL or lab.operator("c", "drain c").returncode == 0, "site c was not drained")
        lab.spawn("a", "gridspan mpirun --id long -n 2 --sites c sleep 900", user="ada", t=200)
        need(until(lambda: lab.status("a", "long", user="ada"), 40), "Ada's job was not accepted")
        run = lab.sh("a", "gridspan mpirun -n 2 --sites a echo rank", user="bob", t=45)
        if run.returncode:
            need(run.returncode == 137 and "ahead of it" in run.said, run.said)
            defect(f"every node has been idle for 45 s, and Bob's job has not started: {last(run.said)}")


main(case)
