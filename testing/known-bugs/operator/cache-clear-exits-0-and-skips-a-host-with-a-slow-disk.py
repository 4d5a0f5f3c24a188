#!/usr/bin/env python3
"""An export's operator clears it from all caches while another site's gateway has a slow disk.

The command must clear that cache too, or exit with 5. CONTROL=1: the disk is quick.
"""

import os
import subprocess

from lib import CONTROL, Consortium, main, until


def case():
    consortium = Consortium()
    consortium.user("ada", "a-g0")
    consortium.wait_for_nodes("ada", "a")
    consortium.down("b-g0")
    consortium.small_disk(consortium.data("b-g0"), "2g")
    consortium.up("b-g0")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))
    job = ["--sites", "b", "--input", "surveys/shots", "--split", "bytes:100000", "--reduce", "concat"]
    consortium.work("ada", "a", "run", *job, "--output", "copy", "--", "cat")

    def cached():
        return sum(len(name) == 64 for name in os.listdir(consortium.data("b-g0") + "/cache/objects"))

    until("b has cached the survey", cached)
    if not CONTROL:
        with open(consortium.home("b-g0") + ".pid") as pid:
            slow = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=1s"]
            subprocess.Popen(["strace", "-qq", "-f", "-o", "/dev/null", *slow, "-p", pid.read()])
        until("the disk is found slow", lambda: "b/gateway/g0 has a slow disk" in consortium.work("ada", "a", "status").stdout)
    code = consortium.order("a-g0", "cache", "--clear", "--export", "surveys", check=False).returncode
    if code == 0 and cached():
        return f"cache --clear --export exits 0, and b still holds {cached()} of the survey's 4 chunks"
    return None


main(case)
