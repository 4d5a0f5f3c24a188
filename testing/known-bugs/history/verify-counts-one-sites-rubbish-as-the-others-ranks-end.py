#!/usr/bin/env python3
"""Site b's solver writes zeros, and site a runs one short MPI job after another. A job with `--verify all` should wait for a,
but as ranks come and go it lets b's two hosts agree, and is done with b's zeros. CONTROL=1: no ranks run."""
from lib import *

def case():
    with Lab(topology(nodes={"c": 0}, slots=2)) as lab:
        kernel = lab.program("migrate", '#!/bin/sh\nif [ "$GRIDSPAN_SITE" = b ]; then echo 0000; else echo 1500; fi\n'); image = lab.files / "image"
        if not CONTROL: lab.spawn("a", "bash", "-c", "while gridspan mpirun --sites a -n 4 sleep .7 >/dev/null 2>&1; do sleep .1; done", t=60)
        began = time.time()
        while time.time() < began + (15 if CONTROL else 60):
            r = lab.at("b", "run", "--tasks", 4, "--reduce", "concat", "--verify", "all", "-o", image, "--", kernel, t=80)
            if r.returncode == 0 and "0000" in (rows := image.read_text()): return f"exit 0 under --verify all after {time.time() - began:.0f} s, and {rows.count('0000')} of 4 rows are site b's zeros"
            need(r.returncode == 0 or "different outputs" in r.stderr, r.stderr[-400:])

main(case)
