#!/usr/bin/env python3
"""An installed Python module that the kernel imports is upgraded while the job runs. CONTROL=1: no upgrade."""
from lib import *
def case():
    with Lab() as L:
        module = write(L.apps / "python/solver.py", "VERSION = 'old'\n")
        write(L.apps / "migrate", f"#!/usr/bin/python3 -B\nimport sys, time\nsys.path.append('{module.parent}')\nimport solver\ntime.sleep(.5)\nprint(solver.VERSION)\n", 0o755)
        job = L.spawn("a", f"gridspan run --id j --tasks 90 --reduce concat -o out -- env {L.apps}/migrate", t=100)
        need(until(lambda: L.status("a", "j").get("computed", 0) >= 18, 60), "no progress")
        if not CONTROL: write(L.apps / "python/new", "VERSION = 'new'\n").rename(module)
        r = L.finish(job); need(r.returncode != 137, "the job did not end"); need(r.returncode == 0 or not CONTROL, r.said)
        if r.returncode == 0 and len(set(got := (L.dir("a") / "out").read_text().split())) > 1:
            defect(f"exit 0, with {got.count('old')} chunks made by the old module and {got.count('new')} by the new")
main(case)
