#!/usr/bin/env python3
"""J27, J1. A kernel writes each shot's image to a shared folder, and names it. It is safe to repeat: a shot that is there already is skipped.
Every fifth shot is there from an earlier run. CONTROL=1: none is there."""
from lib import *
def case():
    with Lab() as L:
        write(L.dir("a") / "migrate", f'#!/bin/sh\nf={L.shared}/image.$GRIDSPAN_CHUNK\n[ -e $f ] && exit 0\nsleep 0.5\necho image > $f\necho wrote $GRIDSPAN_CHUNK\n', 0o755)
        for shot in range(4, 0 if CONTROL else 30, 5): write(L.shared / f"image.{shot}", "image\n")
        r = L.sh("a", "gridspan run --id j --tasks 30 --reduce concat -o out -- ./migrate", t=30)
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said, 200)} || {last(L.sh('a', 'gridspan status j').said, 700)}")
main(case)
