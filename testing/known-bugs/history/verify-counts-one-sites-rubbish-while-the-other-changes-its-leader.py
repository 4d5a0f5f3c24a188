#!/usr/bin/env python3
"""Site b's solver writes zeros. Site a's leading gateway freezes, and its partner takes over. Until the nodes have found
that one, `--verify all` lets b's two hosts agree, and a job is done with b's zeros. CONTROL=1: no gateway freezes."""
from lib import *

def case():
    with Lab(topology(nodes={"c": 0}, slots=2)) as lab:
        kernel = lab.program("migrate", '#!/bin/sh\nif [ "$GRIDSPAN_SITE" = b ]; then echo 0000; else echo 1500; fi\n'); image = lab.files / "image"
        for _ in range(7):
            if not CONTROL: lab.event(do="pause", what="leader", site="a", for_s=6)
            end = time.time() + 10
            while time.time() < end:
                r = lab.at("b", "run", "--tasks", 4, "--reduce", "concat", "--verify", "all", "-o", image, "--", kernel, t=30)
                if r.returncode == 0 and "0000" in (rows := image.read_text()): return f"exit 0 under --verify all, and {rows.count('0000')} of 4 rows are site b's zeros"
                need(r.returncode == 0 or "different outputs" in r.stderr, r.stderr[-400:])

main(case)
