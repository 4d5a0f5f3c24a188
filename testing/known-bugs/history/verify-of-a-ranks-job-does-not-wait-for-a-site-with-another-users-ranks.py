#!/usr/bin/env python3
"""Another user's ranks have the nodes of site a for 25 s. Site b's solver writes zeros. A job with `--verify all` that a
rank at b submits does not wait for a, and is done with b's zeros. CONTROL=1: the user submits it herself."""
from lib import *

def case():
    with Lab(topology(nodes={"c": 0}), "--readable", Path(G).resolve().parent) as lab:
        work = lab.dir("b") / "work"; work.mkdir(); kernel = work / "migrate"
        kernel.write_text('#!/bin/sh\nsleep .3\nif [ "$GRIDSPAN_SITE" = b ]; then echo 0000; else echo 1500; fi\n'); kernel.chmod(0o755)
        other = lab.spawn("a", "gridspan", "mpirun", "--sites", "a", "-n", 2, "sh", "-c", "echo begun; sleep 25"); need(other.stdout.readline() == "begun\n", "the ranks did not start")
        job = f"{G} run --id image --tasks 8 --reduce concat --verify all -o image -- ./migrate"
        r = lab.sh("b", f"cd {work} && " + (job if CONTROL else f"gridspan mpirun --sites b -n 1 {job}"), t=80); status = lab.status("b", "image")
        if status.get("state") != "done": return need("different outputs" in status.get("error", ""), r.stderr[-400:])
        return f"exit {r.returncode} under --verify all, and {(work / 'image').read_text().count('0000')} of 8 rows are site b's zeros"

main(case)
