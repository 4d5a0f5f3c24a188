#!/usr/bin/env python3
"""J27, J1. The kernel writes a header, and after two seconds a row for half of the shots. Site c's program is missing: it writes every header at once, and never a row.
CONTROL=1: every shot has a row."""
from lib import *

def case():
    with Lab(topology("abc", nodes=2)) as lab:
        has_row = (lambda k: True) if CONTROL else (lambda k: k % 4 >= 2)
        kernel = lab.program("kernel", f'#!/bin/sh\necho "# shot $GRIDSPAN_CHUNK"\n[ $GRIDSPAN_SITE = c ] && exit 0\nsleep 2; [ $((GRIDSPAN_CHUNK % 4)) -lt {0 if CONTROL else 2} ] || echo "row $GRIDSPAN_CHUNK"\n')
        run = lab.at("a", "run", "--id", "j", "--tasks", 24, "--reduce", "concat", "-o", lab.files / "out", "--", kernel, t=100); say(run.returncode, run.stderr[-400:])
        need(run.returncode in (0, 1), "the job did not end")
        if run.returncode: return None
        rows, right = (lab.files / "out").read_text().count("row"), sum(map(has_row, range(24)))
        return rows != right and f"exit 0 with {rows} of {right} rows"
main(case)
