#!/bin/bash
# A rank copies the user's survey to $GRIDSPAN_CHECKPOINT, takes a checkpoint, removes the original and ends well.
# A node dies after the checkpoint. Scratch has the only copy, so the survey must be kept, as it is with no restart.
# CONTROL=1: no node dies.
. "$(dirname "$0")/lib.sh"
seq 5000 >survey
cat >solver.py <<S
import ctypes, os, shutil, time
copy = os.environ["GRIDSPAN_CHECKPOINT"] + "/survey"
if not os.path.exists(copy):
    shutil.copyfile("survey", copy)
    ctypes.CDLL(None).gridspan_checkpoint()
    time.sleep($(control && echo 3 || echo 1000))
os.remove("survey")
S
user "gridspan mpirun --id j -n 1 --sites b /usr/bin/python3 solver.py 2>'$TOP/said'" & job=$!
within 60 "has_checkpoint j 1" || broken "no checkpoint was taken: $(cat "$TOP/said")"
control || lose_nodes b
wait $job; code=$?
seq 5000 | cmp -s - survey && holds
defect "exit $code, and the folder has only $(ls | xargs)"
