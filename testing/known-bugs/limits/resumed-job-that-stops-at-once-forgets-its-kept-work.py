#!/usr/bin/env python3
"""C13, C22, R3. A job with seven kept chunks is resumed, and stops again while the replicas still read those. Then the replicas'
disks are replaced in turn, each after the last has recovered. Slow disks stand in for much work.
CONTROL=1: the job stops only once the replicas have read its work."""
import time

from lib import CONTROL, Lab, defect, last, main, need, until, write


def case():
    with Lab(options=["--stores", 0, "--sick-disks"]) as lab:
        def await_job(key, value):
            need(until(lambda: lab.status("a", "night").get(key) == value, 90), f"{key} did not become {value}")

        def have_recovered():
            return sum(it["voting"] and it["has_results"] for it in lab.status("a").get("replicas", [])) == 3

        write(lab.dir("a") / "k", "#!/bin/sh\n[ $GRIDSPAN_CHUNK != 7 ] || sleep 900\nhead -c 4000000 /dev/zero\n", 0o755)
        lab.must("a", "gridspan submit --id night --tasks 8 --reduce concat -- ./k")
        await_job("computed", 7)
        lab.must("a", "gridspan cancel night")
        await_job("is_salvaging", False)
        await_job("saved", 7)
        for site in "abc":
            lab.event(do="sick", what="replica", site=site, part="disk", mbit=100)
        if CONTROL:
            lab.must("a", "gridspan resume night")
            await_job("saved", 7)
        lab.must("a", "gridspan resume night; gridspan cancel night")
        await_job("is_salvaging", False)
        counted = lab.status("a", "night")["saved"]
        lab.event(do="heal")
        for site in "abc":
            lab.event(do="kill", what="replica", site=site, for_s=1, disk="empty")
            time.sleep(3)
            need(until(have_recovered, 60), f"{site} did not recover")
        preview = lab.sh("a", "gridspan fetch night --partial -o preview")
        if "lacks 1 of 8" not in preview.said:
            need("lacks" in preview.said, preview.said)
            defect(f"7 chunks were saved, then `status` counted {counted}, and now: {last(preview.said)}")


main(case)
