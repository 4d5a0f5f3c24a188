#!/usr/bin/env python3
"""A job's kernel fails at two sites and hangs at the third. The two are mended after 15 s.
CONTROL=1: they are sound from the start."""
from lib import *
def case():
    with Lab() as L:
        write(L.dir("a") / "k", "#!/bin/sh\n[ $GRIDSPAN_SITE = c ] && sleep 1000\n[ $(date +%s) -ge $1 ] && echo hello\n", 0o755)
        mended_at = 0 if CONTROL else int(time.time()) + 15
        r = L.sh("a", f"gridspan run --id j --tasks 12 --reduce concat -o out -- ./k {mended_at}", t=120)
        if r.returncode == 137: defect("the job has not ended in 120 s. status says: " + last(L.sh("a", "gridspan status j").said))
        need(r.returncode == 0, f"exit {r.returncode}: {last(r.said, 200)}")
main(case)
