#!/bin/bash
# While rank 1 waits in lockf() for a ledger, another of its threads reads the ledger and closes it. The node then forgets
# that the process wants a lock, so closing the ledger does not end the lock that it gets. Rank 0 waits for ever.
# CONTROL=1: the thread reads another file.
. "$(dirname "$0")/lib.sh"
cat >ledger.py <<'S'
import fcntl, sys, threading, time
from mpi4py import MPI
world = MPI.COMM_WORLD
with open("ledger", "a") as ledger:
    if world.rank == 0:
        fcntl.lockf(ledger, fcntl.LOCK_EX)
    world.Barrier()
    if world.rank == 0:
        time.sleep(4)
    else:
        threading.Timer(1.5, lambda: open("ledger.py" if sys.argv[1] == "1" else "ledger").close()).start()
        fcntl.lockf(ledger, fcntl.LOCK_EX)
world.Barrier()
if world.rank == 0:
    with open("ledger", "a") as ledger:
        for second in range(10):
            try:
                fcntl.lockf(ledger, fcntl.LOCK_EX | fcntl.LOCK_NB)
                print("taken")
                break
            except BlockingIOError:
                time.sleep(1)
S
command="/usr/bin/python3 ledger.py ${CONTROL:-0}"
[ "$($STOCK -n 2 $command </dev/null)" = taken ] && rm ledger || broken "the stock launcher failed"
said=$(user "gridspan mpirun -n 2 -N 1 --sites a $command") || broken "the job failed"
[ "$said" = taken ] && holds
defect "10 s after its holder had closed the file, the lock was still held"
