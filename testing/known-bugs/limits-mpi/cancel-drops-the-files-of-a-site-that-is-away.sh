#!/bin/bash
# Ranks at two sites have each written and synced a file. One site is paused for 20 s, and the job is cancelled meanwhile.
# Files are dropped, although that site comes back with its disks whole.
# CONTROL=1: no site is paused.
HOSTS=1
. "$(dirname "$0")/lib.sh"
echo 'head -c 100000 /dev/zero >part$GRIDSPAN_RANK; sync part$GRIDSPAN_RANK; echo written; exec sleep 1000' >solver.sh
user "gridspan mpirun --id j -n 2 --sites a,b --map-by round-robin --outage-limit 8 sh solver.sh >'$TOP/said' 2>&1" & job=$!
within 60 '[ "$(grep -cs ^written "$TOP/said")" = 2 ]' || broken "the ranks did not write"
control || event '{ do = "pause", what = "site", site = "b", for_s = 20 }'
user "gridspan cancel j" >&2 || broken "the cancel failed"
wait $job; code=$?
within 15 'user "gridspan wait j" >/dev/null 2>&1; [ -s part0 -a -s part1 ]' && holds
defect "of part0 (site a) and part1 (site b), these came back: [$(ls | grep part | xargs)]. Exit $code: $(tail -n 2 "$TOP/said" | tr '\n' ' ')"
