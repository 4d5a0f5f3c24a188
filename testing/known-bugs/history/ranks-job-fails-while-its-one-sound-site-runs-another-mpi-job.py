#!/usr/bin/env python3
"""Site b lacks the solver's licence, and another MPI job has site a's nodes for 50 s. A job that a rank at b submits fails,
and does not wait for a. CONTROL=1: the user submits it herself."""
from lib import *

def case():
    with Lab(topology(nodes={"c": 0}), "--readable", Path(G).resolve().parent) as lab:
        work = lab.dir("b") / "work"; work.mkdir(); kernel = work / "migrate"
        kernel.write_text('#!/bin/sh\nif [ "$GRIDSPAN_SITE" = b ]; then echo no licence >&2; exit 3; fi\necho 1500\n'); kernel.chmod(0o755)
        other = lab.spawn("a", "gridspan", "mpirun", "--sites", "a", "-n", 2, "sh", "-c", "echo begun; sleep 50"); need(other.stdout.readline() == "begun\n", "the ranks did not start")
        job = f"{G} run --id image --tasks 8 --reduce concat -o image -- ./migrate"
        r = lab.sh("b", f"cd {work} && " + (job if CONTROL else f"gridspan mpirun --sites b -n 1 {job}"), t=90); status = lab.status("b", "image")
        if status.get("state") == "failed": return f"the job failed: {status['error']}"
        need(status.get("state") == "done", r.stderr[-400:])

main(case)
