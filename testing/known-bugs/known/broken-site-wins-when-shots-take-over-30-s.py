#!/usr/bin/env python3
"""A shot takes 50 s. At one site the program behind the wrapper is missing, so only a header comes, at once.
CONTROL=1: a shot takes 10 s, and the site is dropped."""
from lib import *
def case():
    with Lab(slots=2) as L:
        write(L.apps / "libexec/solver", f"#!/bin/sh\nsleep {10 if CONTROL else 50}\necho row $GRIDSPAN_CHUNK\n", 0o755); L.own_copy("c", L.apps / "libexec", {})
        write(L.dir("a") / "migrate", f"#!/bin/sh\necho '# shot' $GRIDSPAN_CHUNK\n{L.apps}/libexec/solver\necho finished >&2\n", 0o755)
        r = L.sh("a", "gridspan run --id j --tasks 16 --reduce concat -o out -- ./migrate", t=240); need(r.returncode != 137, "the job did not end")
        if r.returncode == 0 and (rows := (L.dir("a") / "out").read_text().count("row")) != 16: defect(f"exit 0 with {rows} of 16 rows: {last(r.said, 200)}")
        if r.returncode and "combined already" in r.said: defect(f"the job fails and cannot be resumed, though two sites are sound: {last(r.said)}")
main(case)
