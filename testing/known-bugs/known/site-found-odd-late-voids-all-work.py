#!/usr/bin/env python3
"""In mid-job one site loses the mount behind the wrapper, so its outputs turn empty. The job fails, and the chunks that the
other two sites had finished cannot be resumed. CONTROL=1: the mount is gone from the start, and the job ends without that site."""
from lib import *
def case():
    with Lab() as L:
        write(L.apps / "libexec/solver", "#!/bin/sh\necho row $GRIDSPAN_CHUNK\n", 0o755); L.own_copy("c", L.apps / "libexec", {"solver": "#!/bin/sh\necho row $GRIDSPAN_CHUNK\n"})
        write(L.dir("a") / "migrate", f"#!/bin/sh\nsleep .5\n{L.apps}/libexec/solver\necho finished >&2\n", 0o755); lose = lambda: L.on_host("c", "host0", f"rm {L.apps}/libexec/solver")
        if CONTROL: lose()
        job = L.spawn("a", "gridspan run --id j --tasks 180 --reduce concat -o out -- ./migrate", t=110)
        if not CONTROL: need(until(lambda: L.status("a", "j").get("computed", 0) >= 90, 60), "no progress"); lose()
        r = L.finish(job); need(r.returncode != 137, "the job did not end")
        if r.returncode and (again := L.sh("a", "gridspan resume j")).returncode: defect(f"the job exits {r.returncode}, and resume exits {again.returncode}: {last(again.said, 200)}")
        if r.returncode == 0 and (rows := (L.dir("a") / "out").read_text().count("row")) != 180: defect(f"exit 0 with {rows} of 180 rows")
main(case)
