#!/usr/bin/env python3
"""J27, J1, B11. A job runs at a and c. At c the program behind the wrapper is missing, so only a header comes, at once. While c's outputs wait
for a's first, a is cut off for 25 s, and the scheduler is restarted. CONTROL=1: a is not cut off."""
from lib import *
def case():
    with Lab(slots=2, replicas={"a": 1, "b": 2, "c": 2}) as L:
        write(L.apps / "libexec/solver", "#!/bin/sh\nsleep 15\necho row $GRIDSPAN_CHUNK\n", 0o755); L.own_copy("c", L.apps / "libexec", {})
        write(L.dir("c") / "migrate", f"#!/bin/sh\necho '# shot' $GRIDSPAN_CHUNK\n{L.apps}/libexec/solver\necho finished >&2\n", 0o755)
        L.must("c", "gridspan submit --id j --sites a,c --tasks 8 --reduce concat -- ./migrate"); time.sleep(4)
        if not CONTROL: L.event(do="partition", sites=["a"], for_s=25); time.sleep(4)
        L.event(do="kill", what="scheduler", for_s=1)
        r = L.sh("c", "gridspan wait j && gridspan fetch j -o out", t=150); need(r.returncode != 137, "the job did not end")
        if r.returncode and "no majority" in r.said: return  # Two sites cannot outvote each other, and the job says so.
        if r.returncode: defect(f"the job fails, though a site is sound: {last(r.said)}")
        if (rows := (L.dir("c") / "out").read_text().count("row")) != 8: defect(f"exit 0 with {rows} of 8 rows: {last(r.said, 200)}")
main(case)
