#!/bin/bash
# Each rank prints one long row, a part at each step, and takes a checkpoint between two steps. There is no fault and no pause.
# Rows must come whole, but the checkpoint sends the start of each by itself, so that all ranks' starts form one row.
# CONTROL=1: no checkpoint.
. "$(dirname "$0")/lib.sh"
cat >rows.py <<'S'
import ctypes, sys
from mpi4py import MPI
part = str(MPI.COMM_WORLD.rank) * 2000
MPI.COMM_WORLD.Barrier()
print(part, end="", flush=True)
MPI.COMM_WORLD.Barrier() if sys.argv[1] == "1" else ctypes.CDLL(None).gridspan_checkpoint()
print(part)
S
user "gridspan mpirun -n 4 /usr/bin/python3 rows.py ${CONTROL:-0}" >"$TOP/rows" || broken "the job failed"
rows=$(tr -s 0-9 <"$TOP/rows" | sort | xargs)
[ "$rows" = "0 1 2 3" ] && holds
defect "exit 0, and the four rows hold the values of these ranks: $rows"
