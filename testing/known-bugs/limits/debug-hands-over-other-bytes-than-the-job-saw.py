#!/usr/bin/env python3
"""After a job, its survey is replaced in place with `cp -p` by another of the same length and date. CONTROL=1: plain `cp`."""
from lib import *
def case():
    with Lab(nodes=1) as L:
        L.must("a", "echo old >survey; echo new >other; touch -d 2020-01-01 survey other; gridspan run --id j -i survey --split file --reduce concat -o out -- cat")
        r = L.sh("a", f"cp {'' if CONTROL else '-p'} other survey; gridspan debug j 0 -o shot")
        if r.returncode: return need("changed" in r.said, r.said)
        L.must("a", "shot/run"); got = (L.dir("a") / "shot/output").read_text()
        if got != "old\n" and "changed" not in r.said: defect(f"the job read 'old', and `debug` exits 0 with {got.strip()!r} and no warning")
main(case)
