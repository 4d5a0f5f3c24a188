#!/usr/bin/env python3
"""A visitor's job waits for the night, when site b lets her run. Its model of 40 MB keeps its room at the gateways, which
have room for one, so the job of b's own user waits all day beside idle nodes. CONTROL=1: the models have 10 MB."""
from lib import *

def case():
    with Lab(topology(mbit=2000), "--gateways", 1, "--memory-mib", 64) as lab:
        for site in "abc": lab.shrink(site, "gateway0", "128m")
        time.sleep(3); need(until(lambda: lab.all_vote("a", 3), 40), "a gateway did not come back")
        at = lambda hours: time.strftime("%H:%M", time.localtime(time.time() + hours * 3600))
        (lab.world / "sites/b/hosts/gateway0/home/policy.toml").write_text(f'[[allow]]\nsites = ["b"]\n[[allow]]\nhours = "{at(6)}-{at(12)}"\n'); time.sleep(4)
        homes = dict(a=lab.home("a", "ada@a"), b=lab.home("b", "bo@b"))
        for site, id in (("a", "night"), ("b", "day")):
            (lab.dir(site) / "velocity").write_bytes(os.urandom(10_000_000 if CONTROL else 40_000_000))
            lab.must(site, "submit", "--id", id, "--sites", "b", "--tasks", 4, "--broadcast", "model=velocity", "--reduce", "concat", "--", "echo", "shot", home=homes[site]); time.sleep(5)
        if lab.at("b", "wait", "day", t=60, home=homes["b"]).returncode:
            return "; ".join(f"{id}: {lab.must(site, 'status', id, home=homes[site]).stdout.splitlines()[-1]}" for site, id in (("b", "day"), ("a", "night")))

main(case)
