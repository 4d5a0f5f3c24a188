#!/usr/bin/env python3
"""An --intermediate job may run at b and c, and only c has the user's version of its program. A table that the program reads is then
updated everywhere, and c loses its outputs. The user's program has not changed, so no reader may get what b's version makes.
Her own site has no nodes. CONTROL: the table stays."""
from lib import *

def case():
    with Lab(nodes={"a": 0, "b": 2, "c": 2}) as lab:
        program = f"#!/bin/sh\nread v <{lab.apps}/tables/$(echo speeds); sleep $DELAY; echo $GRIDSPAN_SITE {{}} $v\n".format
        write(lab.apps / "bin/filter", program("users").replace("$DELAY", "1"), 0o755)
        write(lab.apps / "tables/speeds", "1500\n")
        lab.own_copy("b", lab.apps / "bin", {"filter": program("other").replace("$DELAY", "0")})
        lab.must("a", f"gridspan run --id clean --sites b,c --tasks 6 --reduce concat --intermediate -- env {lab.apps}/bin/filter")
        read = "gridspan run --input job:clean --split file --reduce concat -o out -- cat"
        lab.must("a", read); need("other" not in (lab.dir("a") / "out").read_text(), "the first run is wrong")
        if not CONTROL: write(lab.apps / "new", "1600\n").rename(lab.apps / "tables/speeds")
        for cache in (lab.world / "sites/c/hosts").glob("*/**/cache"):
            for file in cache.rglob("*"):
                if file.is_file(): file.unlink()
        ran = lab.sh("a", read, t=70)
        if ran.returncode: return need(not CONTROL and ran.returncode == 1, ran.said)
        note(rows := (lab.dir("a") / "out").read_text())
        if "other" in rows: defect(f"the reader exits 0 with {rows.splitlines()}")
main(case)
