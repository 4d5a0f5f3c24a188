#!/usr/bin/env python3
"""Sound scripts count the lines that `grep` finds, and it finds none. CONTROL=1: it finds one."""
from lib import *
LINES = ["echo $1/log | xargs grep DEAD | wc -l", "timeout 60 grep DEAD $1/log | wc -l"]
def case():
    with Lab(nodes=1) as L:
        write(L.apps / "log", "DEAD\n" if CONTROL else "fine\n"); failed = []
        for line in LINES:
            write(L.dir("a") / "k", f"#!/bin/sh\nset -e\n{line}\n", 0o755)
            r = L.sh("a", f"rm -f out; gridspan run --tasks 1 --reduce concat -o out -- ./k {L.apps}")
            if r.returncode: need("a pipeline hid" in r.said, r.said); failed.append(line)
        if failed: defect(f"sound jobs fail: {failed}")
main(case)
