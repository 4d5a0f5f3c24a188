#!/bin/bash
# Two ranks keep in step through files, and make no MPI call. Rank 1 has nothing to save at step 2. Their restart files are only
# counted, so each later checkpoint has rank 1 a step ahead.
# CONTROL=1: it saves at every step.
. "$(dirname "$0")/lib.sh"
cat >solver.sh <<'S'
[ $GRIDSPAN_RESTARTS = 0 ] || { [ $GRIDSPAN_RANK = 1 ] || cat state.0 state.1 | xargs >found; exit; }
await() { until [ -e $1 ]; do sleep 0.05; done; }
for step in 1 2 3 4; do
    if [ $GRIDSPAN_RANK = 0 ]; then await done.1.$step; elif [ $step != 1 ]; then await done.0.$((step - 1)); fi
    [ $GRIDSPAN_RANK$step$1 = 120 ] || echo $step >state.$GRIDSPAN_RANK
    : >done.$GRIDSPAN_RANK.$step
done
echo computing >&2
exec sleep 1000
S
user "gridspan mpirun --id j -n 2 --sites a --checkpoint-each 'state.?' bash solver.sh ${CONTROL:-0} 2>'$TOP/said'" & job=$!
within 60 '[ "$(grep -cs computing "$TOP/said")" = 2 ] && has_checkpoint j 2' || broken "no second checkpoint"
lose_nodes a
wait $job; code=$?
read -r first second <found || broken "exit $code"
[ "$first" = "$second" ] && holds
defect "exit $code, and the ranks went on from steps $first and $second"
