#!/bin/bash
# Each rank prints one long row in two parts, and rank 0 begins a restart file between them. There is no fault and no pause.
# Rows must come whole, but the checkpoint sends the start of each by itself, so that all ranks' starts form one row.
# CONTROL=1: the pattern names another file.
. "$(dirname "$0")/lib.sh"
cat >rows.py <<'S'
from mpi4py import MPI
world = MPI.COMM_WORLD
for end in ["", "\n"]:
    if world.rank == 0:
        with open("restart", "w") as restart:
            restart.write("state")
    world.Barrier()
    print(str(world.rank) * 2000, end=end, flush=True)
    world.Barrier()
S
pattern=restart; control && pattern=other
user "gridspan mpirun -n 4 --checkpoint-on $pattern /usr/bin/python3 rows.py" >"$TOP/rows" || broken "the job failed"
rows=$(tr -s 0-9 <"$TOP/rows" | sort | xargs)
[ "$rows" = "0 1 2 3" ] && holds
defect "exit 0, and the four rows hold the values of these ranks: $rows"
