#!/bin/bash
# One rank writes its part of an image early. Another, at another site, writes a draft and then its own part. Both close the image.
# The early write reaches the log last and takes the date back, so the draft seems to be the newer file.
# CONTROL=1: the early part is synced at once.
. "$(dirname "$0")/lib.sh"
cat >dates.py <<'S'
import os, sys, time
from pathlib import Path
from mpi4py import MPI
world = MPI.COMM_WORLD
for step in range(20):
    image = os.open(f"image{step}", os.O_WRONLY | os.O_CREAT, 0o644)
    early, late = 1 + step % 2, 2 - step % 2
    if world.rank == early:
        os.pwrite(image, b"south", 5)
        if sys.argv[1] == "1":
            os.fsync(image)
    world.Barrier()
    if world.rank == late:
        time.sleep(0.1)
        Path(f"draft{step}").write_text("draft")
        time.sleep(0.1)
        os.pwrite(image, b"north", 0)
    world.bcast(world.gather(step))
    os.close(image)
S
older() { for step in {0..19}; do [ image$step -ot draft$step ] && echo; done | wc -l; }
command="/usr/bin/python3 dates.py ${CONTROL:-0}"
$STOCK -n 3 $command </dev/null && [ "$(older)" = 0 ] && rm image* draft* || broken "the stock launcher failed"
user "gridspan mpirun -n 3 --sites a,b,c --map-by round-robin $command" || broken "the job failed"
[ "$(older)" = 0 ] && holds
defect "exit 0, and in $(older) of 20 steps the file that was written last has the earlier date"
