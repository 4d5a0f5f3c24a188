#!/usr/bin/env python3
"""L1, L14, R16. Ada's job may run only at site c, whose nodes have died. It has written nothing, but has reserved most of the
replicas' room. Bob's job fits, and asks for a site that is idle. CONTROL=1: c's nodes live."""
from lib import CONTROL, Lab, main, need, topology, until


def case():
    with Lab(topology("abc", nodes=1, mbit=1000), "--stores", 0) as lab:
        ada, bob = lab.home("a", "ada"), lab.home("a", "bob")
        for site in "abc":
            lab.shrink(site, "replica0", "256m")
            need(until(lambda: lab.all_vote("a", 3), 40), "a replica did not come back")
        job = ["--tasks", 1, "--reduce", "sum:u32", "--cells", 17_000_000, "--", "head", "-c", 68_000_000, "/dev/zero"]
        if not CONTROL:
            lab.event(do="kill", what="nodes", site="c", fraction=1)
        lab.must("a", "submit", "--id", "first", "--sites", "c", *job, home=ada)
        until(lambda: lab.status("a", "first", home=ada).get("state") == "done", 5)
        run = lab.at("a", "run", "--id", "second", "--sites", "a", "-o", "image", *job, home=bob, t=40)
        if run.returncode:
            why = lab.status("a", "second", home=bob).get("waiting_for") or ""
            need("have reserved" in why, run.stderr)
            return f"every node has been idle for 40 s, and Bob's job waits: {why}"
    return None


main(case)
