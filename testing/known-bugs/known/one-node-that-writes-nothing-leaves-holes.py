#!/usr/bin/env python3
"""One host of six lacks the program behind an installed wrapper, so its chunks write nothing and exit 0.
CONTROL=1: every host has the program."""
from lib import *
def case():
    with Lab() as L:
        write(L.apps / "libexec/solver", '#!/bin/sh\necho "shot $GRIDSPAN_CHUNK"\n', 0o755)
        write(L.apps / "migrate", f'#!/bin/sh\nsleep 0.3\n{L.apps}/libexec/solver\necho finished >&2\n', 0o755)
        if not CONTROL: L.own_copy("b", L.apps / "libexec", {}, hosts=["host1"])
        r = L.sh("a", f"gridspan run --tasks 120 --reduce concat -o out -- sh {L.apps}/migrate", t=100)
        need(r.returncode != 137, "the job did not end"); need(r.returncode == 0 or not CONTROL, r.said)
        if r.returncode == 0 and (got := (L.dir("a") / "out").read_text().splitlines()) != [f"shot {i}" for i in range(120)]:
            defect(f"exit 0, and the result has {len(got)} of 120 shots. The command said: {last(r.said, 200)}")
main(case)
