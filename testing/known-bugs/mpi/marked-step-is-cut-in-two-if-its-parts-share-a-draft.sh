#!/bin/bash
# A step has two parts, each written to restart.N.tmp and renamed into place. The pattern marks the step, and all these names
# are of one. Yet the second draft takes the checkpoint, which has half a step for all of the next one, in which the node is lost.
# CONTROL=1: each part has a draft of its own.
. "$(dirname "$0")/lib.sh"
cat >solve.sh <<'S'
latest() { cat "$(ls restart.*.$1 2>/dev/null | tail -1)" 2>/dev/null || echo 0; }
declare -A value=([step]=$(latest step) [sum]=$(latest sum))
while ((value[step] < 5)); do
    ((value[step] == 3 && GRIDSPAN_RESTARTS == 0)) && echo "long step" >&2 && sleep 60
    ((value[sum] += ++value[step]))
    for part in step sum; do
        draft=restart.${value[step]}.tmp; [ $1 = 1 ] && draft+=-$part
        echo ${value[$part]} >$draft
        mv $draft restart.${value[step]}.$part
    done
done
echo ${value[sum]} >sum
S
user "gridspan mpirun --id j -n 1 --sites b --checkpoint-on 'restart.{step}.*' bash solve.sh ${CONTROL:-0}" 2>"$TOP/said" & job=$!
within 60 'grep -q "long step" "$TOP/said" && has_checkpoint j 1' || broken "no checkpoint"
sleep 4
event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 1 }'
wait $job || broken "exit $?"
grep -q halted "$TOP/said" || broken "no restart"
[ "$(cat sum)" = 15 ] && holds
defect "exit 0, and the sum is $(cat sum) in place of 15"
