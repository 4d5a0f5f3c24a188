#!/usr/bin/env python3
"""Two chunks each write a finite float, and their sum is infinite. CONTROL=1: each writes an infinity, and is named."""
import struct

from lib import CONTROL, Lab, defect, main, need


def case() -> None:
    with Lab(nodes=1) as lab:
        (lab.dir("a") / "cells").write_bytes(struct.pack("<f", float("inf") if CONTROL else 3e38) * 2)
        run = lab.sh("a", "gridspan run -i cells --split bytes:4 --reduce sum:f32 --cells 1 -o out -- cat")
        need(run.returncode == 0, run.said)
        if "infinity" not in run.said:
            defect("exit 0 with an infinite cell, and no warning")


main(case)
