#!/bin/bash
# A rank stores a model through a mapping, writes a table from it, and only then unmaps the model. A store is dated when Linux
# writes it back, so the table seems older than its model.
# CONTROL=1: the mapping is synced as soon as it is stored to.
. "$(dirname "$0")/lib.sh"
cat >dates.py <<'S'
import mmap, os, sys, time
from mpi4py import MPI
wrong = 0
for step in range(5):
    with open("model", "w+b", 0) as file:
        file.truncate(4096)
        with mmap.mmap(file.fileno(), 4096) as model:
            model[:5] = b"model"
            if sys.argv[1] == "1":
                model.flush()
            time.sleep(0.1)
            with open("table", "wb") as table:
                table.write(model[:5])
            time.sleep(0.1)
    wrong += os.stat("model").st_mtime > os.stat("table").st_mtime
print(wrong)
S
command="/usr/bin/python3 dates.py ${CONTROL:-0}"
[ "$($STOCK -n 1 $command </dev/null)" = 0 ] && rm model table || broken "the stock launcher failed"
wrong=$(user "gridspan mpirun -n 1 $command") || broken "the job failed"
[ "$wrong" = 0 ] && holds
defect "exit 0, and in $wrong of 5 steps the file that was stored to first has the later date"
