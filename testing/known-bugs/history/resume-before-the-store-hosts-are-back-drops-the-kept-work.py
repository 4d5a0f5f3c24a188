#!/usr/bin/env python3
"""A failed job's kept work lies on the store hosts. These restart, as after a power cut, and `resume` comes before they have
joined again. It exits 0, the sound work is deleted, and all is computed again. Needs nft. CONTROL=1 lets them join first."""
from lib import *

def case():
    with Lab(topology("abc", nodes=1, mbit=1000), "--stores", 1) as lab:
        recovered = lambda: (all_ := lab.status("a").get("replicas", [])) and all(it["voting"] and it["has_results"] for it in all_)
        joins = lambda: [(lab.world / f"logs/{s}-replica0.log").read_text().count("a store host has joined") for s in "abc"]
        joined = lambda before: until(lambda: all(now > then for now, then in zip(joins(), before)), 60)
        need(joined([0] * 3), "the store hosts did not join"); before = joins()
        for s in "abc": lab.shrink(s, "replica0", "64m"); time.sleep(2); need(until(recovered, 60), "a replica did not come back")
        need(joined(before), "the store hosts did not join again")
        kernel = "[ $GRIDSPAN_CHUNK = 2 ] && { sleep 1; exit 1; }; head -c 8000000 /dev/urandom"  # so that a second run shows
        need(lab.at("a", "run", "--id", "night", "--tasks", 3, "--reduce", "sum:u64", "--cells", 1_000_000, "-o", lab.files / "out", "--", "sh", "-c", kernel, t=100).returncode == 1, "the job did not fail")
        r = lab.at("a", "fetch", "night", "--partial", "--json", "-o", lab.files / "kept", t=100)
        need(r.returncode == 5 and json.loads(r.stdout)["missing"] == [dict(start=2, end=3)], r.stderr); before = joins()
        nft = lambda s, rules: need(not (r := lab.sh(s, f"nft '{rules}'", host="store0")).returncode, r.stderr)
        release = lambda: [nft(s, "delete table ip t") for s in "abc"] and need(joined(before), "the store hosts did not come back")
        for s in "abc":
            nft(s, "add table ip t; add chain ip t c { type filter hook output priority 0; }; add rule ip t c tcp flags syn drop")
            for pid in lab.pids(s, "store0"): os.kill(pid, signal.SIGKILL)
        if CONTROL: release()
        r = lab.at("a", "resume", "night", "--skip-failed", 1, t=40)
        if not CONTROL: release()
        if r.returncode in (3, 137): r = lab.at("a", "resume", "night", "--skip-failed", 1)  # to refuse or to wait is right
        need(r.returncode == 0, r.stderr); need(lab.at("a", "wait", "night", t=100).returncode == 5 == lab.at("a", "fetch", "night", "-o", lab.files / "out").returncode, "the job did not end")
        return (lab.files / "out").read_bytes() != (lab.files / "kept").read_bytes() and "`resume` exited 0 with no warning, and computed again the chunks that all three replicas had kept, although no disk was lost"
main(case)
