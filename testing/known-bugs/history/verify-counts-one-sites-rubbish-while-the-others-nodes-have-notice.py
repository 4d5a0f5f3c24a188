#!/usr/bin/env python3
"""Site b's solver writes zeros. Site a's nodes get notice that their allocation ends, and are back 10 s later. Once gone they
would be awaited, but during the notice `--verify all` lets b's two hosts agree. CONTROL=1: they go without notice."""
from lib import *

def case():
    with Lab(topology(nodes={"c": 0}, slots=2)) as lab:
        kernel = lab.program("migrate", '#!/bin/sh\nif [ "$GRIDSPAN_SITE" = b ]; then echo 0000; else echo 1500; fi\n'); image = lab.files / "image"
        lab.event(site="a", fraction=1., for_s=10, **(dict(do="kill", what="nodes") if CONTROL else dict(do="reclaim", notice_s=6))); end = time.time() + 10
        while time.time() < end:
            r = lab.at("b", "run", "--tasks", 4, "--reduce", "concat", "--verify", "all", "-o", image, "--", kernel, t=40)
            if r.returncode == 0 and "0000" in (rows := image.read_text()): return f"exit 0 under --verify all, and {rows.count('0000')} of 4 rows are site b's zeros"
            need(r.returncode == 0 or "different outputs" in r.stderr, r.stderr[-400:])

main(case)
