#!/bin/bash
# A rank cuts a bad record off the user's trajectory, notes that in a new index, takes a checkpoint, and has no restart left when its node
# dies. The folder must have the files of that checkpoint, or `mpirun` must name the one that is not.
# CONTROL=1: the rank also rewrites the trajectory's first byte.
. "$(dirname "$0")/lib.sh"
head -c 3000 /dev/zero >trajectory
cat >solver.py <<S
import ctypes, time
with open("trajectory", "r+b") as file:
    file.write(bytes(${CONTROL:-0}))
    file.truncate(2000)
with open("index", "w") as file: print(2000, file=file)
ctypes.CDLL(None).gridspan_checkpoint()
time.sleep(1000)
S
user "gridspan mpirun --id j --max-restarts 0 -n 1 --sites b /usr/bin/python3 solver.py 2>'$TOP/said'" & job=$!
within 60 "has_checkpoint j 1" || broken "no checkpoint was taken: $(cat "$TOP/said")"
lose_nodes b; wait $job
grep -q "those of checkpoint 1" "$TOP/said" && [ -s index ] || broken "$(cat "$TOP/said")"
[ "$(stat -c %s trajectory)" = "$(<index)" ] && holds
grep -q trajectory "$TOP/said" && holds
defect "the index says $(<index) bytes and the trajectory has $(stat -c %s trajectory). mpirun says only: $(tail -1 "$TOP/said")"
