#!/bin/bash
# Each step writes two components of a field, as restart.STEP.1 and restart.STEP.2, and a restart reads the latest of each. The second is
# taken for the next step's file, so every other checkpoint falls between the two. The job exits with 0 and another answer.
# CONTROL=1: the pattern names the last file, and --restart-files the first.
. "$(dirname "$0")/lib/lab.sh"
cat >steps.sh <<'S'
latest() { cat $(ls restart.*.$1 2>/dev/null | tail -1) </dev/null; }
step=$(ls restart.*.1 2>/dev/null | wc -l); u=$(latest 1); v=$(latest 2)
while ((step < 6)); do
    step=$((step + 1)); u=$((u + v + step)); v=$((2 * v + u))
    echo $u >restart.$step.1; echo $v >restart.$step.2
    if [ "$GRIDSPAN_RESTARTS $step" = "0 3" ]; then until [ -e "$1" ]; do sleep 0.1; done; kill -KILL $$; fi
done
echo $u $v
S
right=$(mkdir "$TOP/alone"; cp steps.sh "$TOP/alone"; cd "$TOP/alone" && bash steps.sh)
options="--checkpoint-on 'restart.*'" last=5
is_control && options="--checkpoint-on 'restart.*.2' --restart-files 'restart.*.1'" last=2
gate=$(gridspan lab dir b)/gate
user "gridspan mpirun --id steps -n 1 --sites b --mpi mpich $options bash steps.sh $gate" >"$TOP/out" 2>"$TOP/err" &
within 30 has_checkpoint steps $last
touch "$gate"
wait $! || setup_failed "$(cat "$TOP/err")"
[ "$(cat "$TOP/out")" = "$right" ] && holds
defect "exit 0 and the field $(cat "$TOP/out"), where one machine gives $right"
