#!/usr/bin/env python3
"""A new consortium has one node so far, and the kernel fails there. A sound node joins 5 s later.
CONTROL=1: the sound node has joined before the job is submitted."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        write(L.dir("a") / "k", "#!/bin/sh\n[ $GRIDSPAN_SITE = a ] && exit 1\necho hello\n", 0o755); add = lambda: L.event(do="add", site="b", nodes=1)
        if CONTROL: add(); need(until(lambda: L.slots() == 2, 30), "no second node")
        job = L.spawn("a", "gridspan run --tasks 4 --reduce concat -o out -- ./k", t=100); time.sleep(5)
        if not CONTROL: add()
        r = L.finish(job); need(r.returncode != 137, "the job did not end")
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said, 200)}")
main(case)
