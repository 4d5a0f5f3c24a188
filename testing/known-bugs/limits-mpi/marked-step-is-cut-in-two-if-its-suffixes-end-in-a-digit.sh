#!/bin/bash
# Each step writes restart.N.u.h5 and restart.N.v.h5, and the pattern is the guide's 'restart.{step}'. The program goes on from the latest
# of each, and loses a node while it computes. Its checkpoint must hold whole steps, or the job must take none.
# CONTROL=1: the files end in .hdf.
. "$(dirname "$0")/lib.sh"
ending=h5; control && ending=hdf
cat >solver.sh <<'S'
latest() { ls restart.*.$1.* 2>/dev/null | tail -1; }
step=0 u=1 v=1
[ -z "$(latest u)" ] || { step=$(latest u | cut -d. -f2) u=$(<$(latest u)); }
[ -z "$(latest v)" ] || v=$(<$(latest v))
while ((step++ < 5)); do
    ((step == 4 && ${GRIDSPAN_RESTARTS:-1} == 0)) && { echo computing >&2; exec sleep 1000; }
    ((u = 3 * u + v, v = 5 * v + u))
    echo $u >restart.$step.u.$1
    echo $v >restart.$step.v.$1
done
echo $u $v >answer
S
right=$(mkdir "$TOP/plain" && cd "$TOP/plain" && bash "$DIR/solver.sh" $ending && cat answer) || broken "the plain run failed"
user "gridspan mpirun --id j -n 1 --sites a --checkpoint-on 'restart.{step}' bash solver.sh $ending 2>'$TOP/said'" & job=$!
within 60 "grep -qs computing '$TOP/said'" || broken "the step was not reached: $(cat "$TOP/said")"
sleep 6
lose_nodes a
wait $job; code=$?
[ $code = 0 ] || broken "exit $code: $(cat "$TOP/said")"
[ "$(cat answer)" = "$right" ] && holds
defect "exit 0 with the answer $(cat answer), not $right"
