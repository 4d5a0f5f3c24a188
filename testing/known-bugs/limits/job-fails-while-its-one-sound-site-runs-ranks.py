#!/usr/bin/env python3
"""J26. The kernel works only at site a, whose nodes Bob's MPI job holds for 15 s. Ada's job must wait for them.
CONTROL=1: Bob's job holds them with chunks."""
import time

from lib import CONTROL, Lab, defect, last, main, need, until, write


def case():
    with Lab(options=["--stores", 0]) as lab:
        gate = lab.shared
        write(lab.apps / "hold", f"#!/bin/sh\necho begun\nmktemp {gate}/begun.XXXXXX\nsleep 15\n", 0o755)
        how = "run --tasks 2 --reduce concat -o held --sites a --" if CONTROL else "mpirun -n 2 --sites a"
        holder = lab.spawn("a", f"mkdir bob; cd bob; gridspan {how} {lab.apps}/hold", user="bob")
        need(until(lambda: len(list(gate.glob("begun.*"))) == 2 or "begun" in open(holder.log.name).read(), 40), "no start")
        time.sleep(1)
        write(lab.dir("a") / "k", "#!/bin/sh\n[ $GRIDSPAN_SITE = a ] || { echo 'no licence' >&2; exit 1; }\necho shot\n", 0o755)
        began = time.time()
        run = lab.sh("a", "gridspan run --tasks 12 --reduce concat -o out -- ./k", user="ada", t=120)
        if run.returncode:
            need("no licence" in run.said, run.said)
            defect(f"exit {run.returncode} after {time.time() - began:.0f} s, and site a was never tried: {last(run.said, 150)}")


main(case)
