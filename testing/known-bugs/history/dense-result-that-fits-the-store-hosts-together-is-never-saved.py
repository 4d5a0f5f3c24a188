#!/usr/bin/env python3
"""Each replica has four store hosts of 120 MB. A sum of 72 MB is accepted by their room together. But each of its partials
goes whole to one host, which must have room for two. None has, so the job waits for ever on empty disks.
CONTROL=1: the same room is on two store hosts."""
from lib import *

def case():
    stores = 2 if CONTROL else 4
    with Lab(topology(mbit=2000), "--stores", stores) as lab:
        for site in "abc":
            for store in range(stores): lab.shrink(site, f"store{store}", f"{480 // stores}m")
            lab.shrink(site, "replica0", "64m"); time.sleep(1); need(until(lambda: lab.all_vote("a", 3), 40), "a replica did not come back")
        time.sleep(5)
        submitted = lab.at("a", "submit", "--id", "image", "--tasks", 2, "--reduce", "sum:u64", "--cells", 9_000_000, "--", "head", "-c", 72_000_000, "/dev/zero")
        if submitted.returncode == 2 and "room" in submitted.stderr and not CONTROL: return None
        need(submitted.returncode == 0, submitted.stderr)
        code = lab.at("a", "wait", "image", t=70).returncode
        said = lab.must("a", "status", "image").stdout.splitlines()[-1].replace(str(lab.world), "")
        need(code == 0 or "room" in said, said)
        if code: return f"it was accepted, and is not saved: {said}"

main(case)
