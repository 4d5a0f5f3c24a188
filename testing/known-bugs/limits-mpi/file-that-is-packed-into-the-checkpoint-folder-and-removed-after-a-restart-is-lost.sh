#!/bin/bash
# Under --no-shared-folder, a rank packs the user's survey into $GRIDSPAN_CHECKPOINT, takes a checkpoint, removes the original and fails.
# A node dies after the checkpoint. The survey must be kept, as it is with no restart.
# CONTROL=1: no node dies.
. "$(dirname "$0")/lib.sh"
seq 5000 >survey
cat >solver.py <<S
import ctypes, gzip, os, sys, time
packed = os.environ["GRIDSPAN_CHECKPOINT"] + "/survey.gz"
if not os.path.exists(packed):
    with open("survey", "rb") as survey, gzip.open(packed, "wb") as copy: copy.write(survey.read())
    ctypes.CDLL(None).gridspan_checkpoint()
    time.sleep($(control && echo 3 || echo 1000))
os.remove("survey")
sys.exit(3)
S
user "gridspan mpirun --id j --no-shared-folder -n 1 --sites b /usr/bin/python3 solver.py 2>'$TOP/said'" & job=$!
within 60 "has_checkpoint j 1" || broken "no checkpoint was taken: $(cat "$TOP/said")"
control || lose_nodes b
wait $job; [ $? = 3 ] || broken "$(cat "$TOP/said")"
seq 5000 | cmp -s - survey && holds
defect "the job has failed, and the folder has only $(ls | xargs). mpirun said: $(tail -1 "$TOP/said")"
