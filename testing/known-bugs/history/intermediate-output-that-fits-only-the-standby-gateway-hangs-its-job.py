#!/usr/bin/env python3
"""A site's leading gateway has a small disk, and its partner a large one. An `--intermediate` output of 120 MB is neither
refused nor sent to the partner, and `status` says that chunks are running. CONTROL=1: the partner has the small disk."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--memory-mib", 64, "--cache-on-nodes", "--cache-mib", 500) as lab:
        lab.shrink("a", "gateway0", "128m"); time.sleep(5); need(until(lambda: lab.all_vote("a", 3), 40), "the gateway did not come back")
        leads = lambda name: any(site["site"] == "a" and name in str(site["leader"]) for site in lab.status("b").get("sites", []))
        wanted = "gateway1" if CONTROL else "gateway0"
        if not leads(wanted): lab.event(do="kill", what="leader", site="a", for_s=5); time.sleep(8)
        need(until(lambda: leads(wanted), 20), "the other gateway leads")
        lab.must("a", "submit", "--id", "clean", "--sites", "a", "--tasks", 1, "--reduce", "concat", "--intermediate", "--", "head", "-c", 120_000_000, "/dev/zero")
        r = lab.at("a", "wait", "clean", t=70)
        if r.returncode == 137: return f"after 70 s: {lab.must('a', 'status', 'clean').stdout.splitlines()[-1]}"
        need(r.returncode == 0 or not CONTROL and "room" in r.stderr, r.stderr[-400:])

main(case)
