#!/bin/bash
# Three ranks write a restart file in turn, with a barrier before each turn and one after it.
# A node dies before the last has written, at the third step. CONTROL=1: no node dies.
. "$(dirname "$0")/lib/lab.sh"
cp "$HERE/lib/steps.h" . && sed 's/if (rank == turn)/meet(); &/' "$HERE/lib/turns.c" >solver.c
. "$HERE/lib/one_restart.sh" "-n 3 --sites a,b --checkpoint-on state" "3 once" 1
[ $code = 0 ] || setup_failed "exit $code"
[ "$(cat "$TOP/out")" = 12 ] && holds
defect "exit 0 with $(cat "$TOP/out") for 12"
