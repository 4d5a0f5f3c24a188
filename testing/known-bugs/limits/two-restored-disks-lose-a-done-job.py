#!/usr/bin/env python3
"""B12, B13. A job is done while replica c is down. Then both replicas that have it are restored from backups, and c is back.
The job must be there, or the replicas must wait. CONTROL=1: only one is restored."""
from lib import CONTROL, Lab, defect, last, main, need, until


def case():
    with Lab(nodes=1, options=["--stores", 0]) as lab:
        lab.event(do="kill", what="replica", site="c")
        run = "gridspan run --id night --sites a --tasks 2 --reduce concat -o image -- echo image"
        need(until(lambda: lab.sh("a", run, t=30).returncode == 0, 40), "the job was not done")
        for site in "ab":
            lab.event(do="kill", what="replica", site=site, for_s=60, **({} if CONTROL and site == "b" else {"disk": "old"}))
        lab.event(do="heal")
        if not until(lambda: sum(it["voting"] for it in lab.status("a").get("replicas", [])) == 3, 40):
            return need(not CONTROL, "the replicas did not come back")
        fetch = lab.sh("a", "gridspan fetch night -o again")
        if fetch.returncode:
            need("no job" in fetch.said, fetch.said)
            defect(f"`run` exited 0, all three replicas vote, and `fetch` exits {fetch.returncode}: {last(fetch.said)}")


main(case)
