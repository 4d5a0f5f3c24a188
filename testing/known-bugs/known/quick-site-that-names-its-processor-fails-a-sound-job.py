#!/usr/bin/env python3
"""J27. No fault. Each row names its site's processor. One of three sites is rightly twenty times as quick, as with GPUs, and its name has one word more.
CONTROL=1: the names have two words each."""
from lib import *
def case():
    with Lab() as L:
        write(L.dir("a") / "migrate", f"""#!/bin/bash
a="Xeon 6248" b="EPYC 7763" c="{"NVIDIA A100" if CONTROL else "NVIDIA A100 80GB"}"
[ $GRIDSPAN_SITE = c ] && sleep 0.1 || sleep 4
echo row $GRIDSPAN_CHUNK on ${{!GRIDSPAN_SITE}}
""", 0o755)
        r = L.sh("a", "gridspan run --id j --tasks 60 --reduce concat -o out -- ./migrate", t=80)
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said)}")
        need((L.dir("a") / "out").read_text().count("row") == 60, "rows are missing")
main(case)
