#!/usr/bin/env python3
"""A job is cancelled before its site has read all of its cropped model, from a slow mount. It is resumed behind the user's other jobs.
While it is queued the model is written again in place with its date kept, as by `rsync --inplace -t`. CONTROL=1: the date is not kept."""
from lib import *
SHOTS, CELLS, OTHERS = 8, 1 << 18, 12
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}, mbit=1000, options=["--sick-disks", "--gateways", 1]) as L:
        model = L.dir("a") / "model"; model.write_bytes(b"old\n" * 128 * CELLS); time.sleep(2.5)
        write(L.dir("a") / "boxes", "".join(f"{it * CELLS}:{(it + 1) * CELLS}\n" for it in range(SHOTS)))
        write(L.dir("a") / "k", '#!/bin/sh\nsleep 1; head -c 4 "$1"\n', 0o755)
        L.event(do="sick", what="leader", site="a", part="mount", mbit=24)
        L.must("a", f"gridspan submit --id j --tasks {SHOTS} -b model=model --crop model=f32:{128 * CELLS}:boxes --reduce concat -- ./k {{model}}")
        need(until(lambda: any(f"{it} of {SHOTS}" in L.sh("a", "gridspan status j", quiet=True).said for it in (2, 3, 4)), 40, .1), "no progress")
        L.must("a", "gridspan cancel j"); time.sleep(3); L.event(do="heal")
        L.must("a", f"for n in $(seq {OTHERS}); do gridspan submit --id other$n --tasks 100 --reduce concat -- sleep 100; done")
        L.must("a", "gridspan resume j; sleep 1; gridspan status j"); about = model.stat()
        with open(model, "r+b") as file: file.write(b"new\n" * 128 * CELLS)
        if not CONTROL: os.utime(model, ns=(about.st_atime_ns, about.st_mtime_ns))
        time.sleep(2.5); L.must("a", f"for n in $(seq {OTHERS}); do gridspan cancel other$n; done")
        r = L.sh("a", "gridspan wait j && gridspan fetch j -o out")
        if r.returncode: return need("changed" in r.said, r.said)
        rows = (L.dir("a") / "out").read_text().split(); note(rows)
        if len(set(rows)) > 1: defect(f"exit 0 with {rows.count('old')} chunks of the old model and {rows.count('new')} of the new")
main(case)
