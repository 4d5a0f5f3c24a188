#!/usr/bin/env python3
"""The installed program of an --intermediate job is upgraded everywhere, and site c is lost. The guide says that all of the outputs
are then computed again. CONTROL: the program is not upgraded."""
from lib import *

def case():
    with Lab() as lab:
        def install(version):
            write(lab.apps / "new", f"#!/bin/sh\nsleep .5; echo $GRIDSPAN_SITE {version}\n", 0o755).rename(lab.apps / "filter")
        install("v1")
        lab.must("a", f"gridspan run --id clean --tasks 12 --reduce concat --intermediate -- env {lab.apps}/filter")
        read = "gridspan run --input job:clean --split file --reduce concat -o out -- cat"
        rows = lambda: [line.split() for line in (lab.dir("a") / "out").read_text().splitlines()]
        lab.must("a", read); need(any(row[0] == "c" for row in rows()), "c made no output")
        if not CONTROL: install("v2")
        lab.event(do="kill", what="site", site="c")
        ran = lab.sh("a", read, t=120)
        if ran.returncode == 1: defect(f"the reader fails, and `resume clean` exits {lab.sh('a', 'gridspan resume clean').returncode}: {last(ran.said, 400)}")
        need(ran.returncode == 0 and len(rows()) == 12 and len({row[1] for row in rows()}) == 1, ran.said)
main(case)
