#!/usr/bin/env python3
"""J27, J1. Site c's program is missing, and its wrapper writes only a header. For the first second of the job the wrapper is slow to start (a cold cache).
Each host has two nodes, so two first chunks are slow, and only one is doubted. CONTROL=1: each host has one slot."""
from lib import *

def case():
    with Lab(topology("abc", nodes=2 if CONTROL else 4)) as lab:
        kernel = lab.program("kernel", f'#!/bin/sh\necho "# shot $GRIDSPAN_CHUNK"\nwarm={lab.world}/shared/warm-$GRIDSPAN_SITE\n[ -e $warm ] || {{ sleep 1; : > $warm; }}\n'
                                       '[ $GRIDSPAN_SITE = c ] || { sleep 3; echo "row $GRIDSPAN_CHUNK"; }\n')
        run = lab.at("a", "run", "--id", "j", "--tasks", 32, "--reduce", "concat", "-o", lab.files / "out", "--", kernel, t=100); say(run.returncode, run.stderr[-400:])
        need(run.returncode in (0, 1), "the job did not end")
        if run.returncode: return None
        text, logs = (lab.files / "out").read_text(), lab.at("a", "logs", "j").stdout; say(logs[-1500:])
        return text.count("row") != 32 and f"exit 0 with {text.count('row')} of 32 rows, although {logs.count('is set aside')} hosts of c were set aside"
main(case)
