#!/bin/bash
# Two ranks read a record under shared `fcntl` locks, and both then wait to make theirs exclusive. Linux refuses one with EDEADLK,
# and that rank lets go and tries again. In the job's folder both wait for ever, even on one node.
# CONTROL=1: the file is in $TMPDIR.
. "$(dirname "$0")/lib.sh"
cat >update.py <<'S'
import fcntl, os, sys
from mpi4py import MPI
table = open(os.path.join(os.environ["TMPDIR"] if sys.argv[1] == "1" else ".", "table"), "a+")
fcntl.lockf(table, fcntl.LOCK_SH)
MPI.COMM_WORLD.Barrier()
print("read", flush=True)
try:
    fcntl.lockf(table, fcntl.LOCK_EX)
except OSError:
    fcntl.lockf(table, fcntl.LOCK_UN)
    fcntl.lockf(table, fcntl.LOCK_EX)
table.close()
S
$STOCK -n 2 /usr/bin/python3 update.py 0 </dev/null >/dev/null || broken "the stock launcher failed"
LIMIT=40 user "gridspan mpirun -n 2 --sites a /usr/bin/python3 update.py ${CONTROL:-0}" >"$TOP/said" && holds
[ $? = 124 ] && grep -q read "$TOP/said" || broken "the job failed"
defect "the ranks still wait for each other after 40 s"
