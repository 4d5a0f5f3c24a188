#!/usr/bin/env python3
"""A job stalls, since the site with its survey is down. Its model of 40 MB stays on the gateways, which have room for one,
so another user's job, which needs nothing of that site, waits for as long. CONTROL=1: the models have 10 MB."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--gateways", 1, "--memory-mib", 64) as lab:
        for site in "abc": lab.shrink(site, "gateway0", "128m")
        time.sleep(3); need(until(lambda: lab.all_vote("a", 3), 40), "a gateway did not come back")
        for site in "ab": (lab.dir(site) / "velocity").write_bytes(os.urandom(10_000_000 if CONTROL else 40_000_000))
        (lab.dir("c") / "survey").write_bytes(os.urandom(200_000)); job = ["--broadcast", "model=velocity", "--reduce", "concat", "--", "sh", "-c", "sleep 1; echo shot"]
        lab.must("a", "submit", "--id", "stalled", "--input", "c:survey", "--split", "bytes:1000", *job)
        need(until(lambda: lab.status("a", "stalled").get("computed", 0) > 8, 30), "the first job did not run")
        lab.event(do="kill", what="site", site="c"); time.sleep(8); need(until(lambda: lab.status("a", "stalled"), 30), "no scheduler")
        homes = dict(a=None, b=lab.home("b", "bo@b")); lab.must("b", "submit", "--id", "sound", "--tasks", 4, *job, home=homes["b"])
        if lab.at("b", "wait", "sound", t=65, home=homes["b"]).returncode:
            return "; ".join(f"{id}: {lab.must(site, 'status', id, home=homes[site]).stdout.splitlines()[-1]}" for site, id in (("b", "sound"), ("a", "stalled")))

main(case)
