#!/usr/bin/env python3
"""J26. A kernel is `solver | cat`. An administrator stops the solvers that are running, by name, and forgets them. CONTROL=1: there is no pipeline."""
from lib import *
def case():
    with Lab(nodes=1) as L:
        write(L.dir("a") / "solver", "#!/bin/sh\nsleep 3; echo row $GRIDSPAN_CHUNK\n", 0o755)
        write(L.dir("a") / "kernel", f"#!/bin/sh\n{shutil.copy(L.dir('a') / 'solver', L.apps)}{'' if CONTROL else ' | cat'}\n", 0o755)
        job = L.spawn("a", "gridspan run --id j --tasks 6 --reduce concat -o out -- ./kernel", t=70)
        def solvers():
            found = []
            for p in Path("/proc").glob("[0-9]*"):
                try: found += [int(p.name)] * (f"{L.apps}/solver" in (p / "cmdline").read_text().split("\0"))
                except OSError: pass
            return len(found) == 3 and found
        for pid in need(until(solvers, 20), "no solvers"): os.kill(pid, signal.SIGSTOP)
        if L.finish(job).returncode: defect(f"exit {job.returncode}: {last(job.said, 200)}")
main(case)
