#!/usr/bin/env python3
"""The export's disk keeps whole seconds. A loop writes its input, runs a job of a series, and rewrites the input within that
second. The next job of the series, seconds later, gives the old result with exit 0.

CONTROL=1: the disk keeps nanoseconds."""
import time
from pathlib import Path

from lib import CONTROL, Consortium, Disk, SetupFailed, main, sh


def case():
    disk = Disk("surveys")
    disk.unmount()
    sh(f"mkfs.ext4 -q -F -b 4096 -I {256 if CONTROL else 128} {disk.image}")
    disk.mount()
    consortium = Consortium()
    consortium.user("ada", "a-g0")
    consortium.wait_for_nodes("ada", "a")
    survey = Path("surveys/shots")
    job = ["--input", survey, "--split", "bytes:100000", "--reduce", "concat", "--incremental", "s"]
    for _ in range(20):
        time.sleep(1.05 - time.time() % 1)
        survey.write_text("o" * 400000)
        second = int(survey.stat().st_ctime)
        command = ["run", *job, "--output", "/dev/stdout", "--", "head", "-c1"]
        consortium.ada(*command)
        survey.write_text("n" * 400000)
        if int(survey.stat().st_ctime) == second:
            time.sleep(3)
            got = consortium.ada(*command).stdout
            return got != "nnnn" and f"exit 0 with {got}, where the input gives nnnn"
    raise SetupFailed("the two writes never fell into one second")


main(case)
