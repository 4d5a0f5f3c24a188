#!/bin/bash
# Under --no-shared-folder a job removes an old log, updates a model and ends well. A library has left two bytes in ~/.cache;
# a restart file in $GRIDSPAN_CHECKPOINT does the same. Those are taken for the log, moved there, so the job gets a conflict.
# CONTROL=1: no cache.
. "$(dirname "$0")/lib.sh"
seq 1000 >old.log; echo 1 >model
echo 'rm old.log; echo 22 >model' >solve.sh
control || echo 'mkdir -p ~/.cache; echo x >~/.cache/fonts' >>solve.sh
user "gridspan mpirun --id j --no-shared-folder -n 1 sh solve.sh"; code=$?
[ "$(cat model)" = 22 ] || broken "the job did not run (exit $code)"
[ $code = 0 ] && holds
defect "exit $code, and the folder has $(echo *)"
