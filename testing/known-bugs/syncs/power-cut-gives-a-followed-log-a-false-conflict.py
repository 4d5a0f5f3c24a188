#!/usr/bin/env python3
"""The user's disk keeps whole seconds, and loses power while `mpirun` follows a log. `wait` then takes the copy of the log
for the user's edit, and exits with 5.

CONTROL=1: the disk keeps nanoseconds."""
import os
import subprocess
import time

from lib import CONTROL, Consortium, Disk, SetupFailed, main, sh, until


def case():
    consortium = Consortium()
    consortium.user("ada", "a-g0")
    consortium.wait_for_nodes("ada", "a")
    disk = Disk("desk")
    disk.unmount()
    sh(f"mkfs.ext4 -q -F -b 4096 -I {256 if CONTROL else 128} {disk.image}")
    disk.mount()
    os.mkdir("desk/work")
    sh("mount -o remount,commit=300 desk && sync -f desk")
    solver = "echo 1 >>log; sleep 4; echo 2 >>log; sleep 10; echo 3 >>log"
    command = ["gridspan", "mpirun", "--id", "j", "-n", "1", "sh", "-c", solver]
    variables = {**os.environ, **consortium.environment("ada", "a")}
    mpirun = subprocess.Popen(command, cwd="desk/work", env=variables, stdin=subprocess.DEVNULL)
    until("the log is copied", lambda: "2" in sh("cat desk/work/log || true"))
    time.sleep(1)
    consortium.cut_power([], [disk], [mpirun.pid])
    done = consortium.ada("wait", "j", cwd="desk/work", check=False)
    if done.returncode not in (0, 5):
        raise SetupFailed(done.stderr)
    return done.returncode and f"nobody else touched the log, but the exit code is 5: {done.stderr.splitlines()[-1]}"


main(case)
