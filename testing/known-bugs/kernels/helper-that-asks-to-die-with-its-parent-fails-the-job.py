#!/usr/bin/env python3
"""A script's solver starts a helper that asks Linux for SIGKILL when the solver ends, as servers' workers do. CONTROL=1: it asks for SIGTERM."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        solver = f"setpriv --pdeathsig {'TERM' if CONTROL else 'KILL'} tail -f /dev/null >/dev/null 2>&1 & sleep 1"
        write(L.dir("a") / "k", f"#!/bin/sh\nset -e\nsh -c '{solver}'\nsleep .2\necho image\n", 0o755)
        r = L.sh("a", "./k && gridspan run --tasks 2 --reduce concat -o out -- ./k")
        if r.returncode: need("SIGKILL" in r.said, r.said); defect(f"exit {r.returncode}: {last(r.said, 90)}")
main(case)
