#!/usr/bin/env python3
"""A job cuts the stale end off the user's trajectory, takes a checkpoint and runs out of restarts. Its files are those of
the checkpoint, so the trajectory comes back short, or is named.

CONTROL=1 also writes a byte into it.
"""
from lib import *

WRITE = r"printf '\0' 1<>frames" if CONTROL else ""
RANK = f"""
[ -e restart.1 ] && kill -9 $$
truncate -s 1000 frames
{WRITE}
for step in 1 2 3; do echo $step >restart.$step; sleep 2; done
kill -9 $$
"""


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    os.mkdir("surveys/case")
    with open("surveys/case/frames", "wb") as file:
        file.write(bytes(300_000))
    done = c.work("ada", "a", "mpirun", "--id", "night", "-n", 1, "--mpi", "mpich", "--max-restarts", 1, "--checkpoint-on", "restart.{step}",
                  "sh", "-c", RANK, cwd="surveys/case", check=False, limit=90)
    assert "Its files are those of checkpoint" in done.stderr, done.stderr
    with open("surveys/case/frames", "rb") as file:
        got = file.read()
    if len(got) != 1000 and "frames" not in done.stderr:
        return f"the file has {len(got)} bytes for 1000, and mpirun says only: {done.stderr.strip().splitlines()[-1]}"


main(case)
