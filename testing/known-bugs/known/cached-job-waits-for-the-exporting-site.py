#!/usr/bin/env python3
"""A survey is wholly in b's cache, from an earlier job. The next job on it runs at b, and has begun, when the exporting site is lost.
CONTROL=1: another site is lost."""
from lib import *
def case():
    with Lab() as L:
        (L.dir("a") / "survey").write_bytes(os.urandom(6_000_000)); time.sleep(2.5)
        job = f"--sites b -i a:{L.dir('a')}/survey --split bytes:20000 --reduce concat"; L.must("b", f"gridspan run {job} -o out -- cat", t=100)
        L.must("b", f"gridspan submit --id j {job} -- sh -c 'sleep .1; cat'"); need(until(lambda: L.status("b", "j").get("computed"), 30), "no progress")
        L.event(do="kill", what="site", site="c" if CONTROL else "a"); r = L.sh("b", "gridspan wait j", t=90)
        if r.returncode == 137: defect("the job, which needs 20 s, has not ended in 90 s. status says: " + last(L.sh("b", "gridspan status j").said))
        need(r.returncode == 0, r.said)
main(case)
