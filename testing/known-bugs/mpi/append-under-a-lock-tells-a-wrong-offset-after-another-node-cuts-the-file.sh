#!/bin/bash
# Two ranks on two nodes keep a spool open for appending. Each adds a record under a lock file, and notes where it ended.
# Rank 0 once empties the spool under the lock. Rank 1's node keeps the old length, so its next offset is wrong.
# CONTROL=1: the spool is not emptied.
. "$(dirname "$0")/lib.sh"
cat >spool.py <<'S'
import fcntl, sys
from mpi4py import MPI
world, ends = MPI.COMM_WORLD, []
spool, guard = open("spool", "ab", 0), open("spool.lock", "a")
for turn in range(8):
    world.Barrier()
    if turn % 2 == world.rank:
        fcntl.flock(guard, fcntl.LOCK_EX)
        if turn == 4 and sys.argv[1] != "1":
            spool.truncate(0)
        spool.write(b"record %02d\n" % turn)
        ends.append((turn, spool.tell()))
        fcntl.flock(guard, fcntl.LOCK_UN)
ends = world.reduce(ends)
if world.rank == 0:
    print(*(end for _, end in sorted(ends)))
S
command="/usr/bin/python3 spool.py ${CONTROL:-0}"
right=$($STOCK -n 2 $command </dev/null) && rm spool || broken "the stock launcher failed"
ends=$(user "gridspan mpirun -n 2 -N 1 --sites a $command") || broken "the job failed"
[ "$ends" = "$right" ] && holds
defect "exit 0, and the records are said to end at $ends in place of $right"
