#!/usr/bin/env python3
"""J27, B11. A job runs at one site of two hosts. On one of them the program spins for ever, as on a dead accelerator, and the other computes every shot.
HOW=sleep: it only hangs, and the kernel logs a line to standard error. CONTROL=1: both hosts are sound."""
from lib import *
def case():
    with Lab(sites="ab") as L:
        sleeps = os.environ.get("HOW") == "sleep"
        write(L.apps / "libexec/solver", "#!/bin/sh\nsleep 1.5\necho row $GRIDSPAN_CHUNK\n", 0o755)
        stuck = "sleep 999" if sleeps else "while :; do :; done"
        if not CONTROL: L.own_copy("a", L.apps / "libexec", {"solver": f"#!/bin/sh\n{stuck}\n"}, hosts=L.hosts("a")[:1])
        write(L.dir("a") / "migrate", f"#!/bin/sh\n{'echo starting >&2' * sleeps}\n{L.apps}/libexec/solver\n", 0o755)
        r = L.sh("a", "gridspan run --id j --sites a --tasks 6 --reduce concat -o out -- ./migrate", t=75)
        if r.returncode: defect(f"exit {r.returncode}: {last(L.sh('a', 'gridspan status j').said, 500)}")
main(case)
