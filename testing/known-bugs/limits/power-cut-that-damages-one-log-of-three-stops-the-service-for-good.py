#!/usr/bin/env python3
"""O6, O5, L2. The three replicas' machines restart together, and one comes back with a damaged log. All three run and are in touch,
and two have sound disks. CONTROL=1: no log is damaged."""
import time
from pathlib import Path

from lib import CONTROL, Lab, defect, last, main, need, own_memory_folders, until


def case():
    own_memory_folders("/dev/shm")
    with Lab(nodes=1, options=["--stores", 0]) as lab:
        lab.must("a", "gridspan run --id night --tasks 2 --reduce concat -o image -- echo image")
        for site in "abc":
            lab.event(do="kill", what="replica", site=site)
        need(until(lambda: not any(lab.pid(site, "replica0", "replica") for site in "abc"), 10), "a replica still runs")
        for mark in Path("/dev/shm").glob("gridspan-log-*"):
            mark.unlink()
        if not CONTROL:
            log = lab.host("c", "replica0") / "replica0/log"
            damaged = bytearray(log.read_bytes())
            damaged[4100] ^= 1
            log.write_bytes(damaged)
        lab.event(do="heal")
        began = time.time()
        while (fetch := lab.sh("a", "gridspan fetch night -o again", t=20)).returncode:
            if time.time() - began > 40:
                need(all(lab.pid(site, "replica0", "replica") for site in "abc"), "a replica did not start")
                defect(f"all three replicas have run for 40 s, and `fetch` exits {fetch.returncode}: {last(fetch.said)}")


main(case)
