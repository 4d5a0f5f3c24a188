#!/bin/bash
# Whichever rank gets `flock(LOCK_NB)` first applies a correction, which takes 0.2 s, and the others are to pass it by.
# That call waits up to a second, for the late end of a closed holder's lock. So the ranks get it in turn, and all apply it.
# CONTROL=1: the lock is one of `fcntl`.
. "$(dirname "$0")/lib.sh"
cat >once.py <<'S'
import fcntl, sys, time
from mpi4py import MPI
take = fcntl.lockf if sys.argv[1] == "1" else fcntl.flock
lock, applied = open("lock", "a"), 0
for step in range(5):
    MPI.COMM_WORLD.Barrier()
    try:
        take(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        continue
    applied += 1
    time.sleep(0.2)
    take(lock, fcntl.LOCK_UN)
applied = MPI.COMM_WORLD.reduce(applied)
if MPI.COMM_WORLD.rank == 0:
    print(applied)
S
command="/usr/bin/python3 once.py ${CONTROL:-0}"
[ "$($STOCK -n 4 $command </dev/null)" = 5 ] || broken "the stock launcher failed"
applied=$(user "gridspan mpirun -n 4 --sites a $command") || broken "the job failed"
# A busy machine may now and then make a rank that late.
((applied < 10)) && holds
defect "exit 0, and the 5 corrections were applied $applied times"
