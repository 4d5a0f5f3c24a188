#!/usr/bin/env python3
"""J27, J1. A job runs at one site. On one of its hosts the program behind the wrapper is missing, so nothing comes, at once.
CONTROL=1: every host has the program."""
from lib import *
def case():
    with Lab(sites="ab", nodes=4) as L:
        write(L.apps / "libexec/solver", "#!/bin/sh\nsleep 2\necho row $GRIDSPAN_CHUNK\n", 0o755)
        if not CONTROL: L.own_copy("a", L.apps / "libexec", {}, hosts=L.hosts("a")[:1])
        write(L.dir("a") / "migrate", f"#!/bin/sh\n{L.apps}/libexec/solver\necho finished >&2\n", 0o755)
        for job in range(3):
            r = L.sh("a", f"gridspan run --id j{job} --sites a --tasks 6 --reduce concat -o out -- ./migrate", t=100); need(r.returncode != 137, "the job did not end")
            if r.returncode: defect(f"the job fails, though a host is sound: {last(r.said)}")
            if (rows := (L.dir("a") / "out").read_text().count("row")) != 6: defect(f"exit 0 with {rows} of 6 rows: {last(r.said, 200)}")
main(case)
