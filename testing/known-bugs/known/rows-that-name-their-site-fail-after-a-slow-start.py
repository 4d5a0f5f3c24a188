#!/usr/bin/env python3
"""J27. No fault. Each row names its site, and the names differ in length. A host's first shot fills a cache, which takes 4 s, and the others take 0.1 s.
CONTROL=1: the names are equally long."""
from lib import *
def case():
    with Lab() as L:
        names = "a=Perth b=Paris c=" + ("Tokyo" if CONTROL else "'Rio de Janeiro'")
        write(L.dir("a") / "migrate", f"""#!/bin/bash
{names}
[ -e {L.shared}/cache.$GRIDSPAN_SITE ] || {{ sleep 4; touch {L.shared}/cache.$GRIDSPAN_SITE; }}
sleep 0.1; echo row $GRIDSPAN_CHUNK from ${{!GRIDSPAN_SITE}}
""", 0o755)
        r = L.sh("a", "gridspan run --id j --tasks 60 --reduce concat -o out -- ./migrate", t=80)
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said)}")
        need((L.dir("a") / "out").read_text().count("row") == 60, "rows are missing")
main(case)
