#!/usr/bin/env python3
"""J25. A chunk at site c writes a NaN. One replica has made the result, and the others still copy it over thin links, when c dies.
CONTROL=1: it does not die."""
import math
import struct

from lib import CONTROL, Lab, defect, main, need, until, write

CELLS = 3_000_000


def case():
    with Lab(nodes=1, options=["--stores", 0]) as lab:
        gate = lab.shared
        for chunk in (0, 1):
            for site, value in ("a", 1), ("c", math.nan):
                (lab.apps / f"{site}{chunk}").write_bytes(struct.pack("<QQf", chunk * CELLS, CELLS, value))
        write(lab.dir("a") / "k", f"#!/bin/sh\n[ ! -e {gate}/$GRIDSPAN_SITE ] || sleep 60\n: >{gate}/$GRIDSPAN_SITE\n"
              f"until [ -e {gate}/a ] && [ -e {gate}/c ]; do sleep .05; done\n"
              f"cat {lab.apps}/$GRIDSPAN_SITE$GRIDSPAN_CHUNK\nhead -c {4 * CELLS - 4} /dev/zero\n", 0o755)
        for one, other, back in ("a", "b", 400), ("a", "c", 400), ("b", "c", 8):
            lab.event(do="link", between=[one, other], mbit=8, mbit_back=back)
        options = f"--sites a,c --tasks 2 --reduce sum:f32 --cells {2 * CELLS} --windows"
        job = lab.spawn("a", f"gridspan run --id night {options} -o image -- ./k", t=150)
        store = lab.host("a", "replica0") / "replica0/blob_store"
        need(until(lambda: any(store.glob(f"*-{8 * CELLS}")), 60, .05), "site a made no result")
        need(lab.status("a", "night")["state"] == "running", "the job has ended already")
        if not CONTROL:
            lab.event(do="kill", what="site", site="c")
        lab.event(do="link", between=["a", "b"], mbit=40)
        need(lab.finish(job).returncode == 0, job.said)
        has_nan = any(map(math.isnan, memoryview((lab.dir("a") / "image").read_bytes()).cast("f")))
        if has_nan and "NaN" not in job.said + lab.must("a", "gridspan status night").said:
            defect("exit 0 with a NaN in the result, and neither `run` nor `status` warns of it")


main(case)
