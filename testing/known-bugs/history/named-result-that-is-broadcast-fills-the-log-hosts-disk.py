#!/usr/bin/env python3
"""A job broadcasts one of another's named results, of 72 MB, which lies on the store hosts. The leading replica cuts it
out through a file on its own disk, of 64 MB, for which it claims no room. It fills the log's reserve again and again.
Meanwhile another user runs small jobs. CONTROL=1: the earlier job has only that one result."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--stores", 2) as lab:
        for site in "abc":
            lab.shrink(site, "replica0", "64m"); time.sleep(1); need(until(lambda: lab.all_vote("a", 3), 40), "a replica did not come back")
        time.sleep(5); other = lab.home("b", "bo@b")
        results = ["--reduce", "sum:u64", "--cells", 9_000_001] if CONTROL else ["--result", "gradient=sum:u64:9000000", "--result", "misfit=sum:u64"]
        lab.must("a", "submit", "--id", "step1", "--tasks", 1, *results, "--", "head", "-c", 72_000_008, "/dev/urandom"); lab.must("a", "wait", "step1")
        lab.must("a", "submit", "--id", "step2", "--tasks", 2, "--broadcast", "model=job:step1" + "/gradient" * (not CONTROL), "--reduce", "concat", "--", "md5sum", "{model}")
        end = time.time() + 60
        while time.time() < end and lab.status("a", "step2").get("state") != "done":
            lab.at("b", "run", "--tasks", 2, "--reduce", "concat", "--output", lab.files / "small", "--", "echo", "shot", t=10, home=other)
        deaths = [line for line in (lab.world / "logs/lab.log").read_text().splitlines() if "replica0 exited" in line]
        if deaths or lab.status("a", "step2").get("state") != "done":
            return f"replicas have stopped {len(deaths)} times in 60 s, and the job says: {lab.at('a', 'status', 'step2').stdout.splitlines()[-1:]}"

main(case)
