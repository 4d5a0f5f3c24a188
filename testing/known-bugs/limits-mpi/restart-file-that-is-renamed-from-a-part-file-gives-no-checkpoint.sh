#!/bin/bash
# Each step writes restart.N.part, and renames it to restart.N. The guide says that a file is finished when it is renamed into place.
# CONTROL=1: the draft is restart.N.tmp.
. "$(dirname "$0")/lib.sh"
ending=part; control && ending=tmp
cat >solver.sh <<'S'
for step in 1 2 3 4 5; do
    echo $step >restart.$step.$1
    mv restart.$step.$1 restart.$step
    sleep 0.5
done
echo computing >&2
exec sleep 1000
S
user "gridspan mpirun --id j -n 1 --sites a --checkpoint-on 'restart.{step}' bash solver.sh $ending 2>'$TOP/said'" & job=$!
within 60 "grep -qs computing '$TOP/said'" || broken "the steps were not made: $(cat "$TOP/said")"
within 15 'has_checkpoint j 1'; none=$?
said=$(user "gridspan logs j" | grep -i restart | tail -1)
user "gridspan cancel j" >&2; wait $job
[ $none = 0 ] && holds
defect "five steps gave no checkpoint. The log says: $said"
