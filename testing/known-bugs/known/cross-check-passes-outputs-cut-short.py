#!/usr/bin/env python3
"""At one site the program dies behind its wrapper after the first 100 kB of 400, and so is far quicker. The site is
cross-checked, and passes. CONTROL=1: it dies after 30 kB, and the site is dropped."""
from lib import *
def case():
    with Lab() as L:
        head = 30000 if CONTROL else 100000
        write(L.apps / "libexec/solver", "#!/bin/sh\nsleep 3\nseq -w 1000000 1049999\n", 0o755)
        L.own_copy("c", L.apps / "libexec", {"solver": f"#!/bin/sh\nseq -w 1000000 1049999 | head -c {head}\nkill -SEGV $$\n"})
        write(L.dir("a") / "migrate", f"#!/bin/sh\n{L.apps}/libexec/solver\necho finished >&2\n", 0o755)
        r = L.sh("a", "gridspan run --id j --tasks 24 --reduce concat -o out -- ./migrate", t=110); L.sh("a", "gridspan logs j | grep -v finished | tail -5")
        need(r.returncode != 137, "the job did not end")
        if r.returncode == 0 and (size := (L.dir("a") / "out").stat().st_size) != 24 * 400000:
            defect(f"exit 0 with {size} of {24 * 400000} bytes: {(24 * 400000 - size) // (400000 - head)} of 24 outputs are cut short")
main(case)
