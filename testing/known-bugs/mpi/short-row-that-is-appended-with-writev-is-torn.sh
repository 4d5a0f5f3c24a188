#!/bin/bash
# Ranks on several nodes append rows of 1,201 bytes, each with one `writev` of its fields. Linux hands that to the mount in parts
# of so many pieces, however short, and the regular publishing between two parts lets other nodes' rows in.
# CONTROL=1: the fields are joined first.
. "$(dirname "$0")/lib.sh"
cat >rows.py <<'S'
import os, sys, time
from mpi4py import MPI
fields = [b"%d," % MPI.COMM_WORLD.rank] * 600 + [b"\n"]
table = os.open("table", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
MPI.COMM_WORLD.Barrier()
end = time.time() + int(sys.argv[2])
while time.time() < end:
    os.writev(table, [b"".join(fields)] if sys.argv[1] == "1" else fields)
    time.sleep(0.001)
S
torn() { awk 'length != 1200' table | wc -l; }
$STOCK -n 6 /usr/bin/python3 rows.py 0 5 </dev/null && [ "$(torn)" = 0 ] && rm table || broken "the stock launcher failed"
user "gridspan mpirun -n 6 -N 1 /usr/bin/python3 rows.py ${CONTROL:-0} 15" || broken "the job failed"
[ "$(torn)" = 0 ] && holds
defect "exit 0, and $(torn) of $(wc -l <table) rows are torn"
