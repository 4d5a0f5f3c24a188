#!/bin/bash
# A rank claims a shot with lockf(LOCK_NB), and runs a command on it. The others try while it runs, and must be refused. But the
# child's close of its inherited descriptor marks the lock as ending, so they wait for it, get it, and do the shot again.
# CONTROL=1: the rank does the work itself.
. "$(dirname "$0")/lib.sh"
cat >claim.py <<'S'
import fcntl, subprocess, sys, time
from mpi4py import MPI
world = MPI.COMM_WORLD
for shot in range(5):
    with open(f"shot{shot}.lock", "a") as claim:
        if world.rank == 0:
            fcntl.lockf(claim, fcntl.LOCK_EX | fcntl.LOCK_NB)
            if sys.argv[1] == "0":
                subprocess.run(["true"])
            world.Barrier()
            time.sleep(0.7)
            print(shot, flush=True)
        else:
            world.Barrier()
            try:
                fcntl.lockf(claim, fcntl.LOCK_EX | fcntl.LOCK_NB)
                print(shot, flush=True)
            except BlockingIOError:
                pass
    world.Barrier()
S
command="/usr/bin/python3 claim.py ${CONTROL:-0}"
[ "$($STOCK -n 4 $command </dev/null | wc -l)" = 5 ] || broken "the stock launcher failed"
shots=$(user "gridspan mpirun -n 4 --sites a $command") || broken "the job failed"
[ "$(wc -l <<<"$shots")" = 5 ] && holds
defect "exit 0, and 5 shots were done $(wc -l <<<"$shots") times"
