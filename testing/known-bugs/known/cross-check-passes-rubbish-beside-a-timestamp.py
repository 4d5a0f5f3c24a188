#!/usr/bin/env python3
"""The kernel writes a header with the time, and then its rows. At one site the program behind the wrapper is missing,
so only the header comes, at once. The kernel seems random, so the site passes. CONTROL=1: the header has no time, and the site is dropped."""
from lib import *
def case():
    with Lab() as L:
        write(L.apps / "libexec/solver", "#!/bin/sh\nsleep 3\necho row $GRIDSPAN_CHUNK\n", 0o755); L.own_copy("c", L.apps / "libexec", {})
        write(L.dir("a") / "migrate", f"#!/bin/sh\necho \"# made {'today' if CONTROL else '$(date +%T)'}\"\n{L.apps}/libexec/solver\necho finished >&2\n", 0o755)
        r = L.sh("a", "gridspan run --id j --tasks 24 --reduce concat -o out -- ./migrate", t=110); need(r.returncode != 137, "the job did not end")
        if r.returncode == 0 and (rows := (L.dir("a") / "out").read_text().count("row")) != 24: defect(f"exit 0 with {rows} of 24 rows")
main(case)
