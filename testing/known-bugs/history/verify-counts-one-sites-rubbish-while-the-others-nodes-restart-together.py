#!/usr/bin/env python3
"""Site b's solver writes zeros. All of site a's nodes restart at one instant, for 20 s. `--verify all` does not wait for
them, lets b's two hosts agree, and the job is done with b's zeros. CONTROL=1: a's nodes go one after the other."""
from lib import *

def case():
    with Lab(topology(nodes={"c": 0})) as lab:
        kernel = lab.program("migrate", '#!/bin/sh\nsleep .3\nif [ "$GRIDSPAN_SITE" = b ]; then echo 0000; else echo 1500; fi\n'); image = lab.files / "image"
        for fraction in [.5, 1.0] if CONTROL else [1.0]: lab.event(do="kill", what="nodes", site="a", fraction=fraction, for_s=20); time.sleep(3)
        r = lab.at("b", "run", "--tasks", 8, "--reduce", "concat", "--verify", "all", "-o", image, "--", kernel, t=80)
        if r.returncode: return need("different outputs" in r.stderr, r.stderr[-400:])
        return f"exit 0 under --verify all, and {image.read_text().count('0000')} of 8 rows are site b's zeros"

main(case)
