#!/bin/bash
# A long MPI job has all of site c. Two jobs whose kernel fails everywhere are submitted, and then a sound one, which must run on the
# idle sites a and b. The broken ones wait for c and keep their places in the queue. CONTROL=1: the ranks leave half of c free.
. "$(dirname "$0")/lib.sh"
user "gridspan mpirun --id long -n $(control && echo 2 || echo 4) --sites c sh -c 'echo up; sleep 1000'" >"$TOP/up" 2>&1 &
within 60 'grep -q up "$TOP/up"' || broken "the ranks did not start"
for id in typo1 typo2; do
    user "gridspan submit --id $id --tasks 100 --reduce concat -- sh -c 'exit 3'" >/dev/null || broken "$id was refused"
done
LIMIT=70 user "gridspan run --id sound --tasks 100 --reduce concat -o out -- echo" 2>/dev/null; code=$?
[ $code = 0 ] && holds
[ $code = 124 ] || broken "exit $code"
defect "after 70 s, with two sites idle: $(user 'gridspan status sound' | xargs); typo1: $(user 'gridspan status typo1' | tail -1)"
