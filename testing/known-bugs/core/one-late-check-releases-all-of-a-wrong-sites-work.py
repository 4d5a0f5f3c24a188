#!/usr/bin/env python3
"""J27, J1. Site c writes only a header, at once, and a sound shot takes 2 s. One single run at c, the first after a pause, is held up for 0.4 s, as on a busy host.
It is the check, and its output differs from the reference. CONTROL=1: nothing is held up."""
from lib import *

def case():
    with Lab(topology("abc", nodes=2)) as lab:
        others = lab.world / "shared/others"
        kernel = lab.program("kernel", f'#!/bin/sh\necho "# shot $GRIDSPAN_CHUNK"\n[ $GRIDSPAN_SITE != c ] && {{ sleep 2; echo "row $GRIDSPAN_CHUNK"; : > {others}; exit; }}\n'
                                       f'[ -e {others} ] && mkdir {others}.once 2>/dev/null && sleep {0 if CONTROL else 0.4}\nexit 0\n')
        run = lab.at("a", "run", "--id", "j", "--tasks", 24, "--reduce", "concat", "-o", lab.files / "out", "--", kernel, t=100); say(run.returncode, run.stderr[-400:])
        need(run.returncode in (0, 1), "the job did not end")
        if run.returncode: return None
        rows = (lab.files / "out").read_text().count("row"); return rows != 24 and f"exit 0 with {rows} of 24 rows"
main(case)
