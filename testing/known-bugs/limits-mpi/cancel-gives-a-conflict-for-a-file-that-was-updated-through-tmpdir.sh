#!/bin/bash
# A rank updates the user's counter through a file of mktemp, and then the job is cancelled. Nobody else has touched the folder, so the
# counter must come back under its name, with nothing beside it.
# CONTROL=1: the new counter is longer than the old.
. "$(dirname "$0")/lib.sh"
if control; then echo 9 >counter; else echo 8 >counter; fi
wanted=$(($(<counter) + 1))
cat >solver.sh <<'S'
draft=$(mktemp)
echo $(($(<counter) + 1)) >$draft
sleep 2
mv $draft counter
echo computing >&2
exec sleep 1000
S
user "gridspan mpirun --id j -n 1 --sites a bash solver.sh 2>'$TOP/said'" & job=$!
within 60 "grep -qs computing '$TOP/said'" || broken "the update was not made: $(cat "$TOP/said")"
user "gridspan cancel j" >&2; wait $job
[ "$(cat counter)" = $wanted -a "$(ls | xargs)" = "counter solver.sh" ] && holds
defect "the counter is $(cat counter), and the folder has $(ls | xargs). mpirun said: $(tail -4 "$TOP/said" | xargs -d '\n')"
