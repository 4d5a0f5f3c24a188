#!/usr/bin/env python3
"""One site's build of an installed program gives other integers, at the usual pace.
CONTROL=1: that site has a build of its own that gives the right ones."""
from lib import *
def case():
    with Lab() as L:
        program = lambda step, build: f'#!/bin/sh\n# build {build}\nsleep 0.3\necho $((GRIDSPAN_CHUNK * {step}))\n'
        write(L.apps / "bin/migrate", program(2, 1), 0o755)
        L.own_copy("c", L.apps / "bin", {"migrate": program(2 if CONTROL else 3, 2)})
        r = L.sh("a", f"gridspan run --tasks 60 --reduce concat -o out -- env {L.apps}/bin/migrate", t=100)
        need(r.returncode != 137, "the job did not end"); need(r.returncode == 0 or not CONTROL, r.said)
        if r.returncode == 0 and (wrong := sum(int(x) != 2 * i for i, x in enumerate((L.dir("a") / "out").read_text().split()))):
            defect(f"exit 0 with {wrong} of 60 chunks wrong. The command said: {last(r.said, 260)}")
main(case)
