#!/bin/bash
# Each step renames its restart file to state.1, and writes the next. The pattern matches both, so the rename passes for a
# draft's, and the checkpoint has no restart file. After the loss of a node the program begins anew, with its old results there.
# CONTROL=1: the backup is state.old.
. "$(dirname "$0")/lib.sh"
backup=state.1; control && backup=state.old
cat >solver.sh <<'S'
step=$(cat state 2>/dev/null)
while ((step++ < 4)); do
    ((step == 3 && GRIDSPAN_RESTARTS == 0)) && exec sleep 1000
    [ ! -e state ] || mv state $1
    echo $step >state
    echo $step >>table
done
S
user "gridspan mpirun --id j -n 1 --sites a --checkpoint-on 'state*' bash solver.sh $backup" & job=$!
within 60 'has_checkpoint j 1' || broken "no checkpoint"
lose_nodes a
wait $job; code=$?
[ "$(xargs <table)" = "1 2 3 4" ] && holds
defect "exit $code, and the table has the rows $(xargs <table)"
