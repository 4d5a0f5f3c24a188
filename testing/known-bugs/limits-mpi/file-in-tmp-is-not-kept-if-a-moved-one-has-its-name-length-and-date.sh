#!/bin/bash
# Two lines come from one archive, with one date. Under --in-place a rank moves one to /tmp, and copies the other there and removes it.
# Both must be kept. CONTROL=1: their dates differ.
. "$(dirname "$0")/lib.sh"
mkdir north south && echo first >north/shot && echo other >south/shot && touch -d 2020-01-01 north/shot || broken "no shots"
control || touch -r north/shot south/shot
echo 'mv north /tmp; cp -a south /tmp; rm -r south; exit 3' >stage.sh
said=$(user "gridspan mpirun --in-place -n 1 --sites a sh stage.sh" 2>&1); code=$?
[ $code = 3 ] && grep -rqx first . || broken "exit $code: $said"
grep -rqx other . && holds
defect "south/shot is nowhere. $(head -1 <<<"$said")"
