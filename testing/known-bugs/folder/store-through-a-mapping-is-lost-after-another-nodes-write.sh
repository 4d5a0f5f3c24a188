#!/bin/bash
# Rank 1 keeps a flag mapped. Rank 0, on another node, sets it with write(). After a barrier rank 1 clears it through the mapping, and syncs.
# Its page still had the old byte, so its node sees no change, and the flag stays set with exit 0. CONTROL=1: rank 1 calls fsync before it stores.
. "$(dirname "$0")/lib"
printf 0 >flag
cat >job.py <<'END'
import mmap, os
from mpi4py import MPI
world = MPI.COMM_WORLD
if world.rank: file = open("flag", "r+b"); flag = mmap.mmap(file.fileno(), 0); flag[:]
world.Barrier()
if not world.rank:
    with open("flag", "r+b") as file: file.write(b"1")
world.Barrier()
if world.rank:
    if os.environ["SYNCS"] == "1": os.fsync(file)
    flag[:] = b"0"; flag.flush()
END
user "gridspan mpirun -n 2 --sites a env SYNCS=$CONTROL /usr/bin/python3 job.py" || broken job
[ "$(cat flag)" = 0 ] && holds
defect "exit 0, and the flag is $(cat flag)"
