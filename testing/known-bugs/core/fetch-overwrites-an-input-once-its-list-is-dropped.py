#!/usr/bin/env python3
"""B14, J12. A job on 300 files is done. Later `fetch --output` names one of them by mistake, and must be refused.
Meanwhile the replicas' disks are replaced one at a time, and a done job's list of inputs is not copied. CONTROL=1: the fetch comes at once."""
from lib import *

def case():
    with Lab(topology("abc", nodes=1, slots=4)) as lab:
        for k in range(300): (lab.dir("a") / f"shot{k:03}").write_text(f"field data {k}\n")
        lab.must("a", "run", "--id", "night", "-i", "shot*", "--split", "file", "--reduce", "concat", "--", "wc", "-c", t=120)
        if not CONTROL:
            for site in "abc":
                lab.event(do="kill", what="replica", site=site, disk="empty", for_s=1); time.sleep(6)
                need(until(lambda: lab.all_vote("a", 3) and all(it["has_results"] for it in lab.status("a").get("replicas", [dict(has_results=0)])), 60), "it has not recovered")
        shot = lab.dir("a") / "shot007"; r = lab.at("a", "fetch", "night", "-o", shot)
        if shot.read_text() != "field data 7\n": return f"exit {r.returncode}, and the survey's file now holds the result: {shot.read_text()[:12]!r}"
        need(r.returncode in (2, 3), r.stderr)
main(case)
