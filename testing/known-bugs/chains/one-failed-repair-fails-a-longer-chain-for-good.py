#!/usr/bin/env python3
"""`clean` and `gain` are intermediate, and the second reads the first. Their outputs are lost, and the user cancels the computing again of
`clean`. Then the user resumes both, and runs a new job on `gain`. CONTROL: nothing is cancelled."""
from lib import *

def case():
    with Lab() as lab:
        lab.must("a", "gridspan run --id clean --tasks 2 --reduce concat --intermediate -- sh -c 'sleep 3; echo $GRIDSPAN_CHUNK'")
        lab.must("a", "gridspan run --id gain --input job:clean --split file --reduce concat --intermediate -- sed s/^/g/")
        for kept in lab.world.glob("sites/*/hosts/*/**/cache/objects/*"): kept.unlink()
        read = "--input job:gain --split file --reduce concat"
        lab.must("a", f"gridspan submit --id first {read} -- cat")
        need(until(lambda: lab.state("clean") == "running", 90), "clean is not computed again")
        if not CONTROL: lab.sh("a", "gridspan cancel clean")
        lab.sh("a", "gridspan wait first", t=120)
        lab.must("a", "gridspan resume clean; gridspan wait clean; gridspan resume gain; gridspan wait gain", t=100)
        ran = lab.sh("a", f"gridspan run {read} -o out -- cat", t=150)
        if ran.returncode == 1: defect(f"after `resume` of both jobs, a new job fails for the old cancellation: {last(ran.said)}")
        need(ran.returncode == 0 and (lab.dir("a") / "out").read_text().split() == ["g0", "g1"], ran.said)
main(case)
