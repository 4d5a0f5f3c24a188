#!/usr/bin/env python3
"""Three replicas. A job is done. One site is lost, and then one other replica is restarted with its disk intact.
CONTROL=1: no restart."""
from lib import *
def case():
    with Lab(nodes=1) as L:
        L.must("a", "gridspan run --id j --tasks 4 --reduce concat -o out -- echo hello"); L.event(do="kill", what="site", site="c"); time.sleep(5)
        if not CONTROL: L.event(do="kill", what="replica", site="b", for_s=1)
        time.sleep(3); tries = []
        if not until(lambda: tries.append(L.sh("a", "gridspan fetch j -o again")) or tries[-1].returncode == 0, 75):
            defect(f"two of three replicas run, and for 75 s a done result cannot be fetched. Exit {tries[-1].returncode}: {last(tries[-1].said)}")
main(case)
