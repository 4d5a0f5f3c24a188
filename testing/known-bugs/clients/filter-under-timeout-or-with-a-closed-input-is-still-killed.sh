#!/bin/bash
# A filter is known only while it is in the program's process group and still has its pipe open. So one in a script that runs
# under `timeout` is killed, and so is one that has read all of its input and closed it. CONTROL=1 does neither.
. "$(dirname "$0")/lib"
consortium
limit='timeout 50' input='open(0)'; [ "$CONTROL" = 1 ] && limit= input=sys.stdin
run() { timeout 60 gridspan run --tasks 1 --reduce concat -o "$1" -- bash -c "$2" >run.log 2>&1 || broken "$(cat run.log)"; }
run limited "$limit bash -c 'seq 300000 > >(sort -rn)'; exit"
run closed "seq 300000 > >(python3 -c 'import sys, time; rows = $input.read(); time.sleep(1); print(end=rows)')"
rows="$(wc -l <limited) and $(wc -l <closed)"
[ "$rows" = "300000 and 300000" ] || defect "both jobs exit with 0, and have $rows of 300000 rows"
holds
