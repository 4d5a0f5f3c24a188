#!/bin/bash
# Rank 0 begins a restart file, and two more ranks append to it in turn. A node dies before the last has, at the first step.
# CONTROL=1: no node dies.
. "$(dirname "$0")/lib/lab.sh"
cp "$HERE/lib/steps.h" . && cp "$HERE/lib/turns.c" solver.c
. "$HERE/lib/one_restart.sh" "-n 3 --sites a,b --checkpoint-on state" "1 once" 0
[ $code = 0 ] || setup_failed "exit $code"
[ "$(cat "$TOP/out")" = 12 ] && holds
defect "exit 0 with $(cat "$TOP/out") for 12"
