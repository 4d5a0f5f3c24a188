#!/usr/bin/env python3
"""An MPI job of release 0.5 has a checkpoint when the consortium is upgraded. Its user looks at `status`, and does what that
says. The checkpoint's files are kept.

CONTROL=1 runs `wait` first.
"""
from lib import *

RANK = "head -c 100000 /dev/zero >field; for step in 1 2 3; do echo >restart.$step; sleep 1; done; sleep 600"


def case():
    c = Earlier("0_5")
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    os.mkdir("surveys/case")
    words = [c.program, "mpirun", "--id", "night", "-n", "1", "--mpi", "mpich", "--checkpoint-on", "restart.*", "sh", "-c", RANK]
    quiet = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
    mpirun = subprocess.Popen(words, cwd="surveys/case", env={**os.environ, **c.environment("ada", "a")}, **quiet)
    until("a checkpoint", lambda: "checkpoint 2 saved" in c.work("ada", "a", "status", "night", check=False).stdout)
    mpirun.kill()
    c.upgrade()

    said = c.work("ada", "a", "status", "night", check=False).stdout
    if CONTROL or "wait" in said or "fetch" in said:
        c.work("ada", "a", "wait", "night", cwd="surveys/case", check=False)
    if c.work("ada", "a", "remove", "night", cwd="surveys/case", check=False).returncode == 0 and not os.path.exists("surveys/case/field"):
        return f"the checkpoint is gone with the job, and status had said: {said.splitlines()[1]}"


main(case)
