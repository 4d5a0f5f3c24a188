#!/usr/bin/env python3
"""L1, L17, B15. Ada's MPI job runs with `--sites c`, and c's nodes die. Bob's asks for another site, which is idle.
CONTROL=1: they do not die."""
from lib import CONTROL, Lab, defect, last, main, need, until


def case():
    with Lab(options=["--stores", 0]) as lab:
        first = lab.spawn("a", "gridspan mpirun --id long -n 2 --sites c sh -c 'echo begun; exec sleep 900'", user="ada", t=200)
        need(until(lambda: "begun" in open(first.log.name).read(), 40), "Ada's job did not start")
        if not CONTROL:
            lab.event(do="kill", what="nodes", site="c", fraction=1)
            need(until(lambda: "in reach" in (lab.status("a", "long", user="ada").get("waiting_for") or ""), 40), "it did not halt")
        run = lab.sh("a", "gridspan mpirun -n 2 --sites a echo rank", user="bob", t=45)
        if run.returncode:
            need(run.returncode == 137 and "ahead of it" in run.said, run.said)
            defect(f"every node has been idle for 45 s, and Bob's job has not started: {last(run.said)}")


main(case)
