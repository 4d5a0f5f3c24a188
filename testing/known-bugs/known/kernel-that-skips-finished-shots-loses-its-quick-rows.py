#!/usr/bin/env python3
"""J1, J27. No fault. A kernel skips a shot that it has finished. None is finished at the start. Three shots in eight are cheap, and have a shorter row.
The job's site has one node. CONTROL=1: the kernel skips nothing."""
from lib import *
def case():
    with Lab(nodes=1, slots=2) as L:
        write(L.dir("a") / "migrate", f"""#!/bin/sh
k=$GRIDSPAN_CHUNK; f={L.shared}/image.$k
{"" if CONTROL else "[ -e $f ] && exit 0"}
if [ $((k % 8)) -lt 5 ]; then sleep 1.5; echo row $k 1 2 3; else echo row $k; fi
echo image >$f
""", 0o755)
        r = L.sh("a", "gridspan run --id j --sites a --tasks 48 --reduce concat -o out -- ./migrate", t=50)
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said)}")
        rows = {int(row.split()[1]) for row in (L.dir("a") / "out").read_text().splitlines()}
        if lost := sorted(set(range(48)) - rows): defect(f"exit 0 with {len(rows)} of 48 rows, without those of shots {lost}")
main(case)
