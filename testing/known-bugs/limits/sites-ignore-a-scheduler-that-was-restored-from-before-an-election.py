#!/usr/bin/env python3
"""All replicas are restored from backups that are older than the latest elections. They vote again, and accept a job, which must run.
CONTROL=1: no election lies between the backups and the restore."""
from lib import CONTROL, Lab, defect, main, need, until


def case():
    with Lab(options=["--stores", 0]) as lab:
        def restart(**how):
            for site in "abc":
                lab.event(do="kill", what="replica", site=site, for_s=60, **how)
            lab.event(do="heal")
            need(until(lambda: sum(it["voting"] for it in lab.status("a").get("replicas", [])) == 3, 40), "no scheduler")

        for _ in range(0 if CONTROL else 2):
            restart()
            lab.must("a", "gridspan run --tasks 6 --reduce concat -o out -- echo before")
        restart(disk="old")
        lab.must("a", "sleep 2; gridspan submit --id next --tasks 6 --reduce concat -- echo after")
        if not until(lambda: lab.status("a", "next").get("state") == "done", 40):
            defect(f"after 40 s: {' '.join(lab.must('a', 'gridspan status next').stdout.split())}")


main(case)
