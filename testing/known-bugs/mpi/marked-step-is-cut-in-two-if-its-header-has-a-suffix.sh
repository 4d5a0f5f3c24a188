#!/bin/bash
# Each step writes restart.N.hdr and at once restart.N, under the guide's 'restart.{step}'. The header is taken for a draft, so every
# checkpoint has the next step's header without its data, nothing warns of it, and the job cannot go on after the loss of a node.
# CONTROL=1: the header is written last.
. "$(dirname "$0")/lib.sh"
cat >solve.sh <<'S'
last=$(ls restart.*.hdr 2>/dev/null | tail -1 | cut -d. -f2); sum=0
[ -z "$last" ] || sum=$(cat restart.$last) || exit 3
for step in $(seq $((${last:-0} + 1)) 6); do
    sum=$((sum + step))
    [ $1 = 0 ] && echo $step >restart.$step.hdr
    echo $sum >restart.$step
    [ $1 = 1 ] && echo $step >restart.$step.hdr
    sleep 1
    [ $step = 4 ] && [ $GRIDSPAN_RESTARTS = 0 ] && echo a long step && sleep 1000
done
echo $sum >sum
S
user "gridspan mpirun -n 1 --sites b --checkpoint-on 'restart.{step}' sh solve.sh ${CONTROL:-0}" >"$TOP/printed" & job=$!
within 60 'grep -qs long "$TOP/printed"' || broken "the long step was not reached"
event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 1 }'
wait $job; code=$?
[ $code = 0 ] && [ "$(cat sum)" = 21 ] && holds
[ $code = 3 ] || broken "exit $code"
defect "the restart failed, for its checkpoint had $(ls restart.* | xargs)"
