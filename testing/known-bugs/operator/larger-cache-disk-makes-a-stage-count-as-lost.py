#!/usr/bin/env python3
"""Both holders of a stage give their gateways a larger disk for the cache, as caches.md and the changelog advise. Nothing is deleted.
The stage must go on being read, or the step must be refused.

CONTROL=1 only restarts the gateways.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(2 << 20))
    c.work("ada", "a", "stage", "--name", "monday", "--input", "surveys/shots", "--split", "bytes:100000", "--sites", "b,c")
    holders = ["b-g0", "c-g0"]
    c.each(holders, c.down)
    for host in holders:
        if c.up(host, *([] if CONTROL else ["--cache", f"{c.folder}/disk-of-{host}=1000"]), check=False).returncode:
            return None
    said = c.all_vote().stdout.strip()
    done = c.work("ada", "a", "run", "--input", "stage:monday", "--reduce", "concat", "--output", "copy", "--", "cat", check=False, limit=45)
    if done.returncode == 0:
        return None if digest("copy") == digest("surveys/shots") else "a job on the stage exits 0 with other bytes"
    return f"`up` gave no warning, `upgrade wait` said \"{said}\", and a job exits {done.returncode}: {done.stderr.strip().splitlines()[-1]}"


main(case)
