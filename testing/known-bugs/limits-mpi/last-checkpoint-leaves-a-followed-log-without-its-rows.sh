#!/bin/bash
# A rank adds a row to the user's log, takes a checkpoint, and has no restart left when its node dies. Nobody else has touched the
# folder, so the log must be that of the checkpoint.
# CONTROL=1: the row has a zero byte, so that `mpirun` does not follow the file.
. "$(dirname "$0")/lib.sh"
echo first >log; row=$(control && echo 'second\0' || echo second)
cat >solver.py <<S
import ctypes, time
with open("log", "a") as log: log.write("$row\n")
time.sleep(4)
ctypes.CDLL(None).gridspan_checkpoint()
time.sleep(1000)
S
user "gridspan mpirun --id j --max-restarts 0 -n 1 --sites b /usr/bin/python3 solver.py 2>'$TOP/said'" & job=$!
within 60 "has_checkpoint j 1" || broken "no checkpoint was taken: $(cat "$TOP/said")"
control || within 20 "grep -q second log" || broken "the log was not followed"
lose_nodes b; wait $job
grep -q "those of checkpoint 1" "$TOP/said" || broken "$(cat "$TOP/said")"
[ "$(tr -d '\0' <log | xargs)" = "first second" ] && holds
defect "the log is back to '$(xargs <log)', and mpirun says:$(grep ' log ' "$TOP/said")"
