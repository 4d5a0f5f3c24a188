#!/usr/bin/env python3
"""J27, J1. Two sites have their own builds of a program, which differ in the last digit. It prints a line of JSON for each shot.
CONTROL=1: it prints the same number between spaces. It writes raw f32 that differ in the last bit; JSON=1: the case that is fixed."""
from lib import *
def case():
    with Lab(sites="ab") as L:
        def program(digit):
            line = f"echo misfit 0.3333333333{digit}" if CONTROL else f"printf '\\25{digit}\\252\\252\\076'" if not os.environ.get("JSON") else f"echo '{{\"misfit\": 0.3333333333{digit}}}'"
            return f"#!/bin/sh\nsleep 0.3\n{line}\n"
        write(L.apps / "bin/misfit", program(3), 0o755); L.own_copy("b", L.apps / "bin", {"misfit": program(4)})
        r = L.sh("a", f"gridspan run --id j --tasks 24 --reduce concat -o out -- env {L.apps}/bin/misfit", t=60)
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said, 400)}")
main(case)
