#!/usr/bin/env python3
"""Five replicas. While d and e are cut off, a job is done and fetched. Then those of a and b come back with
the disks that they had before it, while c's is paused for 20 s. c's disk is never touched. CONTROL=1: only a's disk is old."""
from lib import *
def case():
    with Lab("abcde", nodes=1, options=["--gateways", 1]) as L:
        L.lab("snapshot"); L.event(do="partition", sites=["d", "e"], for_s=25); cut = time.time()
        need(until(lambda: L.sh("a", "gridspan run --id j --tasks 4 --sites a --reduce concat -o out -- echo hello").returncode == 0, 15), "the job did not run")
        need(time.time() - cut < 22, "the job took too long"); back = round(cut + 26 - time.time())
        L.event(do="pause", what="replica", site="c", for_s=back + 20)
        L.event(do="kill", what="replica", site="a", for_s=back, disk="old"); L.event(do="kill", what="replica", site="b", for_s=back, **({} if CONTROL else {"disk": "old"}))
        time.sleep(back + 21)
        until(lambda: [x["voting"] for x in L.status("c").get("replicas", [])] == [True] * 5, 30)
        r = L.sh("c", "gridspan fetch j -o again"); doctor = L.operator("c", "doctor")
        if r.returncode == 0 and (L.dir("c") / "again").read_text() == "hello\n" * 4: return
        if r.returncode != 3: defect(f"a job that was done is gone, although one replica had it on a sound disk. fetch exits {r.returncode}: {last(r.said)}; doctor exits {doctor.returncode}")
main(case)
