#!/usr/bin/env python3
"""A job appends rows to the user's log, takes a checkpoint and runs out of restarts. Nobody else has touched the log, so it comes
back with the rows, beside the restart file that counts on them.

CONTROL=1 appends what is no text, which mpirun does not follow.
"""
from lib import *

ROW = r"today\0" if CONTROL else r"today\n"
RANK = f"""
[ -e restart.1 ] && kill -9 $$
printf '{ROW}' >>run.log
for step in 1 2 3; do echo $step >restart.$step; sleep 2; done
kill -9 $$
"""


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    os.mkdir("surveys/case")
    with open("surveys/case/run.log", "wb") as file:
        file.write(b"yesterday\n")
    done = c.work("ada", "a", "mpirun", "--id", "night", "-n", 1, "--mpi", "mpich", "--max-restarts", 1, "--checkpoint-on", "restart.{step}",
                  "sh", "-c", RANK, cwd="surveys/case", check=False, limit=90)
    assert "Its files are those of checkpoint" in done.stderr, done.stderr
    with open("surveys/case/run.log", "rb") as file:
        got = file.read()
    if not got.startswith(b"yesterday\ntoday"):
        return f"the log holds {got!r}, and mpirun says: {next(line for line in done.stderr.splitlines() if 'run.log' in line).strip()}"


main(case)
