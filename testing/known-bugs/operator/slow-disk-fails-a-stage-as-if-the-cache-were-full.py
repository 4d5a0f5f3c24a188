#!/usr/bin/env python3
"""The syncs of a site's only gateway take a second for a while. That may slow a named stage, and must not fail it.

CONTROL=1: the disk is quick.
"""

import os
import subprocess
import threading

from lib import CONTROL, Consortium, main, until


def case():
    consortium = Consortium()
    consortium.user("ada", "a-g0")
    consortium.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))
    survey = ["--input", "surveys/shots", "--split", "bytes:100000"]
    consortium.down("b-g0")
    consortium.small_disk(consortium.data("b-g0"), "2g")
    consortium.up("b-g0")
    consortium.work("ada", "a", "run", *survey, "--sites", "b", "--reduce", "concat", "--output", "copy", "--", "cat")
    if not CONTROL:
        with open(consortium.home("b-g0") + ".pid") as pid:
            slow = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=1s"]
            tracer = subprocess.Popen(["strace", "-qq", "-f", "-o", "/dev/null", *slow, "-p", pid.read()])
        until("the disk is found slow", lambda: "b/gateway/g0 has a slow disk" in consortium.work("ada", "a", "status").stdout)
        recovery = threading.Timer(30, tracer.terminate)
        recovery.daemon = True
        recovery.start()
    done = consortium.work("ada", "a", "stage", "--name", "shots", *survey, check=False, limit=90)
    return f"stage exits {done.returncode}: {done.stderr.strip().splitlines()[-1]}" if done.returncode else None


main(case)
