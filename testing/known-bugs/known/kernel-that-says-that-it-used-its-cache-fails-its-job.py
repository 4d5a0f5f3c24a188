#!/usr/bin/env python3
"""J27. No fault. A kernel caches its shots, and adds a comment when it takes one from the cache. Three shots in eight are cheap, so hosts are checked.
CONTROL=1: the comment goes to standard error."""
from lib import *
def case():
    with Lab(slots=2) as L:
        write(L.dir("a") / "migrate", f"""#!/bin/sh
k=$GRIDSPAN_CHUNK; f={L.shared}/shot.$k
[ -e $f ] && {{ echo "# taken from the cache" {">&2" if CONTROL else ""}; cat $f; exit; }}
if [ $((k % 8)) -lt 5 ]; then sleep 1.5; echo row $k 1 2 3; else echo row $k; fi | tee $f.$(hostname).$$
mv $f.$(hostname).$$ $f
""", 0o755)
        r = L.sh("a", "gridspan run --id j --tasks 24 --reduce concat -o out -- ./migrate", t=45)
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said)}")
        need((L.dir("a") / "out").read_text().count("row") == 24, "rows are missing")
main(case)
