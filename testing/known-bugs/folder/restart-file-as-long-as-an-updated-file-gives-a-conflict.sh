#!/bin/bash
# A rank updates one of the user's files in place, which makes it longer, and keeps a restart file of its old length. After a restart, mpirun reports a conflict.
# CONTROL=1: the restart file is longer.
. "$(dirname "$(readlink -f "$0")")/lib"
printf 9 >counter
cat >solver.py <<'PYTHON'
import ctypes, os, sys
step = os.environ["GRIDSPAN_CHECKPOINT"] + "/step"
if not os.path.exists(step):
    with open("counter", "r+") as file:
        value = int(file.read())
        file.seek(0), file.write(str(value + 1))
    with open(step, "w") as file:
        file.write(sys.argv[1])
    ctypes.CDLL(None).gridspan_checkpoint()
    os.system("sleep 80")
PYTHON
control && step=100 || step=1
user "$MPIRUN --id count -n 1 --sites b /usr/bin/python3 solver.py $step" 2>"$TOP/err" &
within 60 "has_checkpoint count 1" || broken "no checkpoint"
event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 1 }'
wait $! && [ "$(cat counter)" = 10 ] && holds
defect "$(tail -1 "$TOP/err")"
