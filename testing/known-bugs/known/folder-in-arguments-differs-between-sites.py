#!/usr/bin/env python3
"""The kernel gets dir=/some/models, and one site has an older model in that folder.
CONTROL=1: that site's own copy has the same bytes."""
from lib import *
def case():
    with Lab() as L:
        write(L.apps / "models/velocity", "new\n"); L.own_copy("c", L.apps / "models", {"velocity": "new\n" if CONTROL else "old\n"})
        write(L.dir("a") / "migrate", '#!/bin/sh\nsleep 0.3\ncat "${1#dir=}/velocity"\n', 0o755)
        r = L.sh("a", f"gridspan run --tasks 60 --reduce concat -o out -- ./migrate dir={L.apps}/models", t=100)
        need(r.returncode != 137, "the job did not end"); need(r.returncode == 0 or not CONTROL, r.said)
        if r.returncode == 0 and len(set(got := (L.dir("a") / "out").read_text().split())) > 1:
            defect(f"exit 0, with {got.count('new')} chunks made from one model and {got.count('old')} from another")
main(case)
