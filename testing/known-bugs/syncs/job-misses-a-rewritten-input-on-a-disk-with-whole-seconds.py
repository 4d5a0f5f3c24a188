#!/usr/bin/env python3
"""The export's disk keeps whole seconds. An input is written, a job is submitted, and the input is rewritten within that
second, when the job has read a part of it. The result mixes both states, with exit 0.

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
    job = ["--input", survey, "--split", "bytes:100000", "--reduce", "concat", "--sites", "a", "--cpus", "all"]
    for attempt in range(20):
        time.sleep(1.05 - time.time() % 1)
        survey.write_text("o" * 4000000)
        second = int(survey.stat().st_ctime)
        consortium.ada("submit", "--id", f"j{attempt}", *job, "--", "sh", "-c", "head -c1; sleep 0.1")
        time.sleep(max(0, second + 0.8 - time.time()))
        with survey.open("r+") as file:
            file.write("n" * 4000000)
        is_in_time = int(survey.stat().st_ctime) == second
        ended = consortium.ada("wait", f"j{attempt}", check=False)
        if is_in_time and ended.returncode == 1 and "changed" in ended.stderr:
            return None
        if is_in_time:
            got = consortium.ada("fetch", f"j{attempt}", "--output", "/dev/stdout").stdout
            return len(set(got)) > 1 and f"exit 0 with old and new chunks: {got}"
    raise SetupFailed("the two writes never fell into one second")


main(case)
