#!/bin/bash
# Each step writes its restart file, and then adds a row to a table. A node dies after step 3. CONTROL=1: no node dies.
. "$(dirname "$0")/lib/lab.sh"
cp "$HERE/lib/steps.h" . && cp "$HERE/lib/late_writes.c" solver.c
. "$HERE/lib/one_restart.sh" "-n 2 --sites a,b --map-by round-robin --checkpoint-on state" "table 3" 3
found=$(cat table)
[ "$(wc -w <<<"$found")" = 5 ] && holds
[ $code = 5 ] && holds
defect "exit $code with only" $found
