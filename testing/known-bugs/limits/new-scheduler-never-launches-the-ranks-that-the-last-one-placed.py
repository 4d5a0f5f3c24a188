#!/usr/bin/env python3
"""M10. The scheduler dies after it has placed an MPI job, and before the site has heard; a short silence of that site widens the
moment. Neither may cost a restart, but the job, which allows none, fails. CONTROL=1: the scheduler lives."""
import time

from lib import CONTROL, Lab, defect, last, main, need, until


def case():
    with Lab(sites="abcd", replicas=dict(a=1, b=1, c=1, d=0), options=["--stores", 0]) as lab:
        for job in ("first", "second", "third", "fourth"):
            lab.must("b", "gridspan mpirun -n 2 --sites d echo rank")
            lab.event(do="partition", sites=["d"], one_way="in")
            run = lab.spawn("b", f"gridspan mpirun --id {job} -n 2 --sites d --max-restarts 0 --outage-limit 60 echo rank", t=120)
            is_placed = until(lambda job=job: (lab.status("b", job).get("mpi") or {}).get("incarnations"), 3)
            if is_placed and not CONTROL:
                lab.event(do="kill", what="scheduler")
            time.sleep(8)
            lab.event(do="heal")
            if lab.finish(run).returncode:
                need("never told" in run.said, run.said)
                defect(f"exit {run.returncode}: {last(run.said, 150)}")
            if is_placed:
                return
        need(False, "no job was placed while the site was silent")


main(case)
