#!/usr/bin/env python3
"""J10. Under --local, a survey in memory is changed through a mapping while the middle chunks are read, and is then changed back.
The cluster fails such a job. CONTROL=1: the survey is left alone."""
import mmap
import os
import subprocess
import time
from pathlib import Path

from lib import CONTROL, defect, folder, main, need, own_memory_folders, until, write


def case():
    own_memory_folders("/dev/shm")
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])  # so that chunks run one at a time
    with folder() as name:
        here, survey = Path(name), write("/dev/shm/survey", "old\n" * 12)
        write(here / "k", f"#!/bin/sh\nn=$GRIDSPAN_CHUNK\n: >{here}/at$n\n"
              f"case $n in 2|8) until [ -e {here}/go$n ]; do sleep .05; done;; esac\ncat\n", 0o755)
        with open(survey, "r+b") as file, mmap.mmap(file.fileno(), 0) as view:
            view[:] = view[:]
            time.sleep(2.5)
            command = f"gridspan run --local -i {survey} --split bytes:4 --reduce concat -o out -- ./k"
            job = subprocess.Popen(command.split(), cwd=here, stderr=subprocess.PIPE, text=True)
            try:
                for chunk, text in (2, b"new\n"), (8, b"old\n"):
                    need(until(lambda at=here / f"at{chunk}": at.exists() or job.poll() is not None, 40), "no progress")
                    if not CONTROL:
                        view[:] = text * 12
                    (here / f"go{chunk}").touch()
                said = job.communicate(timeout=60)[1]
            finally:
                job.kill()
        if job.returncode:
            need(not CONTROL and "changed" in said, said)
        elif (rows := (here / "out").read_text().split()) != ["old"] * 12:
            defect(f"exit 0 with {rows}")


main(case)
