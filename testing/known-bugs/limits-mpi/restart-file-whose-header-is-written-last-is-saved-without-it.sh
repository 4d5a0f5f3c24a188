#!/bin/bash
# A step writes its restart file, and opens it again to fill in the header. In the first step that passes for the next one, so the
# checkpoint has the new sum under the old step. After the loss of a node that step is added twice, with exit 0.
# CONTROL=1: the header is right from the start.
. "$(dirname "$0")/lib.sh"
cat >solver.sh <<'S'
[ ! -e state ] || read step sum <state
while ((step++ < 3)); do
    ((step == 2 + $1 && GRIDSPAN_RESTARTS == 0)) && exec sleep 1000
    echo $((step * $1)) $((sum += step)) >state
    (($1)) || printf $step 1<>state
done
echo $sum >sum
S
user "gridspan mpirun --id j -n 1 --sites a --checkpoint-on state bash solver.sh ${CONTROL:-0}" & job=$!
within 60 'has_checkpoint j 1' || broken "no checkpoint"
lose_nodes a
wait $job || broken "exit $?"
[ "$(cat sum)" = 6 ] && holds
defect "exit 0, and the sum is $(cat sum) in place of 6"
