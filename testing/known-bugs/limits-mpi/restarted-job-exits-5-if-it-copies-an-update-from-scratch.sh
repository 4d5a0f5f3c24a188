#!/bin/bash
# Under --no-shared-folder each step computes a new model in $TMPDIR, copies it over the user's, and takes a checkpoint. A node is lost
# once, and the job ends well. CONTROL=1: the scratch file is removed before each checkpoint.
. "$(dirname "$0")/lib.sh"
echo 0 >model
cat >solver.py <<S
import ctypes, os, shutil, time
from mpi4py import MPI
work = os.environ["TMPDIR"] + "/work"
for step in range(int(open("model").read()) + 1, 5):
    with open(work, "w") as file: print(step, file=file)
    shutil.copyfile(work, "model")
    $(control && echo 'os.remove(work)')
    ctypes.CDLL(None).gridspan_checkpoint()
    if os.environ["GRIDSPAN_RESTARTS"] == "0": time.sleep(600)
if os.path.exists(work): os.remove(work)
S
user "gridspan mpirun --id j --no-shared-folder -n 1 --sites b /usr/bin/python3 solver.py" 2>"$TOP/said" & job=$!
within 60 'has_checkpoint j 1' || broken "no checkpoint: $(cat "$TOP/said")"
lose_nodes b
wait $job; code=$?
[ "$(cat model)" = 4 ] || broken "exit $code: $(cat "$TOP/said")"
[ $code = 0 ] && holds
defect "exit $code: $(tail -2 "$TOP/said" | xargs -0)"
