#!/bin/bash
# Two nodes append to a spool in turns under a lock, and one cuts it short. The spool has had a second name for a moment. The node
# looks it up by that name, which is gone, so Linux keeps the old length and `tell()` is wrong.
# CONTROL=1: it has had no second name.
. "$(dirname "$0")/lib.sh"
cat >spool.py <<'S'
import fcntl, os, sys
from mpi4py import MPI
world, ends = MPI.COMM_WORLD, []
with open("spool", "ab", 0) as spool, open("spool.lock", "a") as guard:
    if world.rank == 0 and sys.argv[1] == "0":
        os.link("spool", "snapshot")
        os.unlink("snapshot")
    for turn in range(8):
        world.Barrier()
        if turn % 2 == world.rank:
            fcntl.flock(guard, fcntl.LOCK_EX)
            if turn == 4:
                spool.truncate(0)
            spool.write(b"record\n")
            ends.append(spool.tell())
            fcntl.flock(guard, fcntl.LOCK_UN)
ends = world.gather(ends)
if world.rank == 0:
    print(ends)
S
command="/usr/bin/python3 spool.py ${CONTROL:-0}"
right=$($STOCK -n 2 $command </dev/null) && rm spool || broken "the stock launcher failed"
ends=$(user "gridspan mpirun -n 2 --sites a,b --map-by round-robin $command") || broken "the job failed"
[ "$ends" = "$right" ] && holds
defect "exit 0 with the offsets $ends for $right"
