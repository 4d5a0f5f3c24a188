#!/usr/bin/env python3
"""J26, L13, B11. The kernel works only at one site, and the others are set aside. That site has the scheduler, and is cut off
for 12 s. The job must wait 30 s for it. CONTROL=1: the working site that is cut off is not the scheduler's."""
from lib import CONTROL, Lab, defect, last, main, need, until, write


def case():
    with Lab(options=["--stores", 0]) as lab:
        leading = lab.status("a")["scheduler"]["site"]
        others = [site for site in "abc" if site != leading]
        good, home = (others[1] if CONTROL else leading), others[0]
        write(lab.dir(home) / "k", f"#!/bin/sh\n[ $GRIDSPAN_SITE = {good} ] || {{ echo 'no licence' >&2; exit 1; }}\n"
              f"echo >>{lab.shared}/begun\n[ $(wc -l <{lab.shared}/begun) -le 8 ] || until [ -e {lab.shared}/go ]; do sleep .1; done\n"
              "sleep .3; echo $GRIDSPAN_CHUNK\n", 0o755)
        job = lab.spawn(home, "gridspan run --id night --tasks 24 --reduce concat -o out -- ./k", t=150)
        need(until(lambda: lab.status(home, "night").get("computed", 0) >= 8, 40), "the job did not begin")
        lab.event(do="partition", sites=[good], for_s=12)
        (lab.shared / "go").touch()
        if lab.finish(job).returncode:
            need("no licence" in job.said, job.said)
            defect(f"exit {job.returncode}, though {good} had computed 8 chunks and was away for only 12 s: {last(job.said, 200)}")
        need((lab.dir(home) / "out").read_text().split() == [str(it) for it in range(24)], "another result")


main(case)
