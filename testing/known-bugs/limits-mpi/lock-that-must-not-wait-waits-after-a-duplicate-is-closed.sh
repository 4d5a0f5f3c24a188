#!/bin/bash
# Rank 0 holds an flock for half a second, and has closed a duplicate of its descriptor. Linux reports that as it does the last close,
# so rank 1's LOCK_NB waits and gets the lock. The work that only the first taker should do is done twice.
# CONTROL=1: no duplicate is closed.
. "$(dirname "$0")/lib.sh"
cat >take.py <<'S'
import contextlib, fcntl, os, sys, time
from mpi4py import MPI
world, taken = MPI.COMM_WORLD, 0
for turn in range(5):
    with open("task", "a") as task:
        if world.rank == 0:
            fcntl.flock(task, fcntl.LOCK_EX)
            if sys.argv[1] == "0":
                os.close(os.dup(task.fileno()))
        world.Barrier()
        if world.rank == 0:
            time.sleep(0.5)
        else:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(task, fcntl.LOCK_EX | fcntl.LOCK_NB)
                taken += 1
    world.Barrier()
if world.rank == 1:
    print(taken)
S
taken=$(user "gridspan mpirun -n 2 -N 1 --sites a /usr/bin/python3 take.py ${CONTROL:-0}") || broken "the job failed"
[ "$taken" = 0 ] && holds
defect "exit 0, and the second rank got the lock in $taken of 5 turns"
