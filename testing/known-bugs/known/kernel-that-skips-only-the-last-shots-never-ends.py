#!/usr/bin/env python3
"""J27, J1. A kernel skips a shot whose image is there already. Only the last of two is there from an earlier run, so no host computes after it.
CONTROL=1: none is there."""
from lib import *
def case():
    with Lab() as L:
        write(L.dir("a") / "migrate", f'#!/bin/sh\nf={L.shared}/image.$GRIDSPAN_CHUNK\n[ -e $f ] && exit 0\nsleep 0.5\necho image > $f\necho wrote $GRIDSPAN_CHUNK\n', 0o755)
        for shot in range(1, 0 if CONTROL else 2): write(L.shared / f"image.{shot}", "image\n")
        r = L.sh("a", "gridspan run --id j --sites a --tasks 2 --reduce concat -o out -- ./migrate", t=30)
        if r.returncode: defect(f"exit {r.returncode}: {last(L.sh('a', 'gridspan status j').said, 400)}")
main(case)
