#!/usr/bin/env python3
"""An installed Python module is upgraded between two runs. The second is an --incremental run, the same
command under the same --id, or a `resume`. CONTROL=1: the installed program itself is upgraded, which each of the three notices."""
from lib import *
def case():
    with Lab() as L:
        def install(version):
            write(L.apps / "python/solver.py", f"VERSION = '{version}'\n")
            write(L.apps / "migrate", f"#!/usr/bin/python3 -B\n# {version if CONTROL else ''}\nimport os, sys\nsys.path.append('{L.apps}/python')\nimport solver\n"
                  f"if os.environ['GRIDSPAN_CHUNK'] == '29' and os.path.exists('{L.shared}/broken'): import time; time.sleep(3); sys.exit(1)\nprint(solver.VERSION)\n", 0o755)
        write(L.dir("a") / "survey", "x" * 30); run = lambda options: f"gridspan run -i survey --split bytes:1 --reduce concat -o out {options} -- env {L.apps}/migrate"
        install("old"); L.must("a", run("--incremental series")); L.must("a", run("--id monday"))
        write(L.shared / "broken", ""); need(L.sh("a", run("--id stopped"), t=90).returncode == 1, "the job should have failed"); (L.shared / "broken").unlink()
        install("new"); seen = []
        for what, command in [("--incremental", run("--incremental series")), ("the same --id", run("--id monday")),
                              ("resume", "gridspan resume stopped && gridspan wait stopped && gridspan fetch stopped -o out")]:
            r = L.sh("a", "rm -f out; " + command); need(r.returncode != 137, "the job did not end")
            if r.returncode == 0 and (old := (L.dir("a") / "out").read_text().count("old")): seen.append(f"{what} exits 0 with {old} of 30 chunks from the old module")
        if seen: defect("; ".join(seen))
main(case)
