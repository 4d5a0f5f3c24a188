#!/usr/bin/env python3
"""Under --local, the first shot is moved to an archive while the last one is computed. Every chunk has been read from one state of
its file, so the result is right. CONTROL=1: the shot stays."""
import os
import subprocess
from pathlib import Path

from lib import CONTROL, defect, folder, main, need, until, write


def case():
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])  # so that chunks run one at a time
    with folder() as name:
        here = Path(name)
        for shot in range(4):
            write(here / f"shots/{shot}", f"{shot}\n")
        write(here / "k", f"#!/bin/sh\ncat\n[ $GRIDSPAN_CHUNK = 3 ] || exit 0\n: >{here}/last\n"
              f"until [ -e {here}/go ]; do sleep .05; done\n", 0o755)
        command = "gridspan run --local -i shots/* --split file --reduce concat -o out -- ./k"
        job = subprocess.Popen(command.split(), cwd=here, stderr=subprocess.PIPE, text=True)
        try:
            need(until((here / "last").exists, 40), "no progress")
            if not CONTROL:
                (here / "shots/0").rename(here / "archived")
            (here / "go").touch()
            said = job.communicate(timeout=60)[1]
        finally:
            job.kill()
        if job.returncode:
            defect(f"exit {job.returncode} after all the work: {said.strip().splitlines()[-1]}")
        need((here / "out").read_text().split() == list("0123"), "a wrong result")


main(case)
