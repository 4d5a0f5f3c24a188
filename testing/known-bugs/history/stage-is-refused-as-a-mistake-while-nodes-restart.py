#!/usr/bin/env python3
"""The nodes of two sites restart. `stage` exits with 2, which says that the command is wrong, where a script that retries
needs 3, as it gets if the sites' gateways are down too. CONTROL=1: they are."""
from lib import *

def case():
    with Lab(topology("abcde", nodes={"d": 0, "e": 0})) as lab:
        (lab.dir("a") / "survey").write_bytes(os.urandom(100_000))
        for site in "bc": lab.event(do="kill", site=site, for_s=20, **(dict(what="site") if CONTROL else dict(what="nodes", fraction=1.0)))
        time.sleep(4); r = lab.at("a", "stage", "--name", "survey", "--input", "survey", "--split", "bytes:10000")
        if r.returncode == 2: return f"exit 2: {r.stderr.strip()}"
        need(r.returncode in (0, 3), r.stderr)

main(case)
