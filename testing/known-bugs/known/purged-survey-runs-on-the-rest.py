#!/usr/bin/env python3
"""A job runs on a glob of ten files. A purge takes three. The same user runs the same command again, once from
another copy of their home and once from the first. CONTROL=1: no purge."""
from lib import *
def case():
    with Lab() as L:
        for i in range(10): write(L.dir("a") / f"survey/shot{i}", f"{i}\n")
        L.must("a", "cp -r $GRIDSPAN_HOME laptop"); run = "gridspan run -i 'survey/shot*' --split file --reduce concat -o out -- cat"; L.must("a", run)
        if not CONTROL: [(L.dir("a") / f"survey/shot{i}").unlink() for i in (0, 1, 2)]
        seen = []
        for home, prefix in [("another copy of the home", "GRIDSPAN_HOME=$PWD/laptop "), ("the same home", "")]:
            r = L.sh("a", "rm -f out; " + prefix + run); need(r.returncode != 137, "the job did not end"); need(r.returncode == 0 or not CONTROL, r.said)
            if r.returncode == 0 and (n := len((L.dir("a") / "out").read_text().split())) != 10:
                seen.append(f"from {home}: exit 0 with {n} of 10 shots, {'and a' if 'shot0' in r.said else 'and no'} warning")
        if seen: defect("; ".join(seen))
main(case)
