#!/usr/bin/env python3
"""Ada's ranks work in place, and read no export. Meanwhile somebody makes a new folder in an export, with rules that name only its own users.
CONTROL=1: the folder has no rules."""
from lib import *


def case():
    c = Consortium(sites={"a": (1, 1, 0)})
    c.join("a-n0", "--export", c.surveys)
    until("the node works", lambda: c.work("ada@a", "run", "--tasks", "1", "--sites", "a", "--reduce", "concat", "--", "echo", check=False).returncode == 0)
    os.makedirs(folder := c.gates + "/run")
    job = ThreadPoolExecutor().submit(c.work, "ada@a", "mpirun", "-n", "1", "--in-place", "sh", "-c", "touch begun; sleep 12", cwd=folder, check=False)
    until("the rank runs", lambda: os.path.exists(folder + "/begun") or job.done())
    require(not job.done(), "the job has ended")
    write(c.surveys + "/new-client/" + ("notes" if CONTROL else "gridspan-export.toml"), 'users = ["carol"]\n')
    if job.result().returncode:
        return f"a new, empty folder for another user ended a job that reads no export: {' '.join(job.result().stderr.split())[-200:]}"


main(case)
