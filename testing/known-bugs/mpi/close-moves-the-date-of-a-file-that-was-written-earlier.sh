#!/bin/bash
# A rank writes a model, then a table from it, and only then closes the model. A write is dated when it is published,
# so the close moves the date, and the table seems older than its model.
# CONTROL=1: the model is closed as soon as it is written.
. "$(dirname "$0")/lib.sh"
cat >dates.py <<'S'
import os, sys, time
from mpi4py import MPI
if MPI.COMM_WORLD.rank == 0:
    wrong = 0
    for step in range(10):
        model = open("model", "wb", 0)
        model.write(bytes(100))
        if sys.argv[1] == "1":
            model.close()
        time.sleep(0.2)
        with open("table", "wb") as table:
            table.write(bytes(100))
        time.sleep(0.05)
        model.close()
        wrong += os.stat("model").st_mtime > os.stat("table").st_mtime
    print(wrong)
S
command="/usr/bin/python3 dates.py ${CONTROL:-0}"
[ "$($STOCK -n 2 $command </dev/null)" = 0 ] && rm model table || broken "the stock launcher failed"
wrong=$(user "gridspan mpirun -n 1 $command") || broken "the job failed"
[ "$wrong" = 0 ] && holds
defect "exit 0, and in $wrong of 10 steps the file that was written first has the later date"
