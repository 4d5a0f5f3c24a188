#!/bin/bash
# Each step writes its restart file, and then a numbered frame. A node dies after step 3. CONTROL=1: no node dies.
. "$(dirname "$0")/lib/lab.sh"
cp "$HERE/lib/steps.h" . && cp "$HERE/lib/late_writes.c" solver.c
. "$HERE/lib/one_restart.sh" "-n 2 --sites a,b --map-by round-robin --checkpoint-on state" "frames 3" 3
found=$(ls frame*)
[ "$(wc -w <<<"$found")" = 5 ] && holds
defect "exit $code with only" $found
