#!/bin/bash
# Two ranks on two nodes take turns, with a barrier between: each locks a file with F_OFD_SETLK, and closes it.
# The lock ends only some time after the close has returned, the later the more files its node has open.
# So the next rank is refused a lock that nobody holds.
# CONTROL=1: the lock is F_SETLK.
. "$(dirname "$0")/lib.sh"
cat >turns.py <<'S'
import fcntl, struct, sys
from mpi4py import MPI
world, refused = MPI.COMM_WORLD, 0
command = fcntl.F_SETLK if sys.argv[1] == "1" else fcntl.F_OFD_SETLK
fields = [open(f"field.{world.rank}.{i}", "w+") for i in range(20)]
for turn in range(100):
    with open("ledger", "a") as ledger:
        world.Barrier()
        if turn % 2 != world.rank:
            world.Barrier()
        try:
            fcntl.fcntl(ledger, command, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0))
        except BlockingIOError:
            refused += 1
    if turn % 2 == world.rank:
        world.Barrier()
refused = world.reduce(refused)
if world.rank == 0:
    print(refused)
S
seq 200 >ledger
command="/usr/bin/python3 turns.py ${CONTROL:-0}"
[ "$($STOCK -n 2 $command </dev/null)" = 0 ] && rm field.* || broken "the stock launcher failed"
refused=$(user "gridspan mpirun -n 2 -N 1 --sites a $command") || broken "the job failed"
[ "$refused" = 0 ] && holds
defect "$refused of 200 locks were refused after their last holder had closed the file and said so"
