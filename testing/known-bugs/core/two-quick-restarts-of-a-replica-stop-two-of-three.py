#!/usr/bin/env python3
"""L1, B11. Site c is lost. Replica b's process is killed, starts, and is killed again a second later. Its machine, disk and mark are intact.
Two of three run, so a result must be fetched. CONTROL=1: six seconds lie between the two."""
from lib import *

def case():
    with Lab(topology("abc", nodes=2)) as lab:
        lab.must("a", "run", "--id", "j", "--tasks", 2, "--reduce", "concat", "-o", lab.files / "out", "--", "echo", "image")
        lab.event(do="kill", what="site", site="c"); time.sleep(3)
        for pause in (6 if CONTROL else 2, 0):
            lab.event(do="kill", what="replica", site="b", for_s=.2); time.sleep(pause)
        if not until(lambda: lab.at("a", "fetch", "j", "-o", lab.files / "again", t=15).returncode == 0, 45):
            return "two sound replicas of three run, and nothing can be fetched: " + [l for f in lab.world.glob("logs/b*replica*") for l in f.read_text().splitlines() if "restarted" in l][-1][-260:]
main(case)
