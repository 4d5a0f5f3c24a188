#!/usr/bin/env python3
"""A cancelled job's finished chunks are on the replicas. Their disks are replaced one at a time, each once all vote and have every result, and ten seconds
have passed. `status` still counts the chunks as saved, but nobody has copied them, and they are gone. C13, O5."""
from lib import *

def case():
    with Lab(topology(nodes=1)) as lab:
        lab.must("a", "submit", "--id", "night", "--tasks", 60, "--reduce", "concat", "--", "sh", "-c", "sleep .5; echo $GRIDSPAN_CHUNK"); time.sleep(4); lab.must("a", "cancel", "night")
        def kept(): need(lab.at("a", "fetch", "night", "--partial", "-o", lab.files / "out").returncode == 5, "no preview"); return len((lab.files / "out").read_text().split())
        before = kept(); need(before, "nothing was kept")
        for site in "abc":
            lab.event(do="kill", what="replica", site=site, for_s=.5, **({} if CONTROL else dict(disk="empty"))); time.sleep(3)
            need(until(lambda: lab.all_vote("a", 3) and all(it["has_results"] for it in lab.status("a")["replicas"]), 40), "a replica does not vote"); time.sleep(10)
        if (after := kept()) < before: return f"{before} chunks were kept, and {after} are left, but status says: " + lab.at("a", "status", "night").stdout.splitlines()[0]
main(case)
