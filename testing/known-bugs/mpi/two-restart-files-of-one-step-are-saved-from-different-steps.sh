#!/bin/bash
# Each step writes its number and then its field, and the pattern matches both, as the guide says of state that follows the restart file.
# Making the second file takes the first checkpoint, and so every later one also falls between the two: it has the next step's number
# and the last step's field. The job exits with 0 and another answer. CONTROL=1: the pattern names the last file, and --restart-files the first.
. "$(dirname "$0")/lib/lab.sh"
cat >steps.sh <<'S'
step=$(cat restart.step 2>/dev/null || echo 0); field=$(cat restart.field 2>/dev/null || echo 0)
while ((step < 6)); do
    step=$((step + 1)); field=$((3 * field + step))
    echo $step >restart.step; echo $field >restart.field
    if [ "$GRIDSPAN_RESTARTS $step" = "0 4" ]; then until [ -e "$1" ]; do sleep 0.1; done; kill -KILL $$; fi
done
echo $field
S
options="--checkpoint-on 'restart.*'"; is_control && options="--checkpoint-on restart.field --restart-files restart.step"
gate=$(gridspan lab dir b)/gate
user "gridspan mpirun --id steps -n 1 --sites b --mpi mpich $options bash steps.sh $gate" >"$TOP/out" 2>"$TOP/err" &
within 30 has_checkpoint steps 3
touch "$gate"
wait $! || setup_failed "$(cat "$TOP/err")"
[ "$(cat "$TOP/out")" = 543 ] && holds
defect "exit 0 and the field $(cat "$TOP/out"), where one machine gives 543"
