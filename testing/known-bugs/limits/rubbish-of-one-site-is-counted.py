#!/usr/bin/env python3
"""Site b's --kernel-env names a licence that has run out. The solver then writes a row of zeros and exits with 0.
CONTROL=1: the job has --verify 5, and rightly fails."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        L.kernel_env("b", "LICENCE=expired")
        write(L.dir("a") / "k", f'#!/bin/sh\n: >{L.shared}/$GRIDSPAN_SITE\nuntil [ -e {L.shared}/a ] && [ -e {L.shared}/b ]; do sleep .05; done\nsleep .3\n'
              'if [ "$LICENCE" = expired ]; then echo 0000; else echo 1500; fi\n', 0o755)
        r = L.sh("a", f"gridspan run --tasks 24 --reduce concat -o out {'--verify 5' * CONTROL} -- ./k")
        if r.returncode: return need("differ" in r.said or "agree" in r.said, r.said)
        if bad := (L.dir("a") / "out").read_text().count("0000"): defect(f"exit 0, and {bad} of 24 rows are site b's zeros")
main(case)
