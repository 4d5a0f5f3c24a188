#!/usr/bin/env python3
"""J47, B11. Under `--verify all` one of two sites computes wrongly. The sound one, which has the scheduler, is cut off for 15 s.
The job must wait for it, and then fail. CONTROL=1: it is not cut off."""
from lib import CONTROL, Lab, defect, main, need, until, write


def case():
    with Lab(options=["--stores", 0]) as lab:
        sound, gate = lab.status("a")["scheduler"]["site"], lab.shared
        bad = next(site for site in "abc" if site != sound)
        write(lab.dir(bad) / "k", f"#!/bin/sh\n: >{gate}/$GRIDSPAN_SITE\nuntil [ -e {gate}/go ]; do sleep .05; done\n"
              f"if [ $GRIDSPAN_SITE = {bad} ]; then echo wrong; else echo right; fi\n", 0o755)
        job = lab.spawn(bad, f"gridspan run --sites {sound},{bad} --verify all --tasks 8 --reduce concat -o out -- ./k", t=150)
        need(until(lambda: (gate / sound).exists() and (gate / bad).exists(), 40), "a site did not begin")
        if not CONTROL:
            lab.event(do="partition", sites=[sound], for_s=15)
        (gate / "go").touch()
        if lab.finish(job).returncode:
            need("different outputs" in job.said, job.said)
        elif wrong := (lab.dir(bad) / "out").read_text().count("wrong"):
            defect(f"`--verify all` exits 0 with {wrong} of 8 chunks wrong")


main(case)
