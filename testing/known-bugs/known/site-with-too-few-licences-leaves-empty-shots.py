#!/usr/bin/env python3
"""J27, J1. Site c has one licence for its four slots. Without one the wrapper writes nothing and exits 0, at once. No shot is rightly empty, and a and b
are sound. CONTROL=1: c has licences enough."""
from lib import *
def case():
    with Lab(slots=2) as L:
        seat = "$GRIDSPAN_CHUNK.$$" if CONTROL else "1"
        write(L.dir("a") / "migrate", f"""#!/bin/sh
[ $GRIDSPAN_SITE = c ] && {{ exec 9>>{L.shared}/seat.{seat}; flock -n 9 || exit 0; }}
sleep 1.5; echo row $GRIDSPAN_CHUNK
""", 0o755)
        r = L.sh("a", "gridspan run --id j --tasks 60 --reduce concat -o out -- ./migrate", t=80); need(r.returncode != 137, "the job did not end")
        if r.returncode: defect(f"the job fails, though two sites are sound: {last(r.said)}")
        if (rows := (L.dir("a") / "out").read_text().count("row")) != 60: defect(f"exit 0 with {rows} of 60 rows: {last(r.said)}")
main(case)
