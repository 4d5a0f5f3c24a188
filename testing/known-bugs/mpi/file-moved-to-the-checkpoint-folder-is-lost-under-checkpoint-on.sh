#!/bin/bash
# A rank moves the user's starting model to $GRIDSPAN_CHECKPOINT, and the job ends well. Nothing has taken its place, so it is kept,
# with exit 5. Under --checkpoint-on that folder is overlooked, and the model is gone.
# CONTROL=1: no --checkpoint-on.
. "$(dirname "$0")/lib.sh"
options="--checkpoint-on restart"; control && options=
echo 'mv model $GRIDSPAN_CHECKPOINT; wc -l <$GRIDSPAN_CHECKPOINT/model >count' >solve.sh
seq 1000 >model
user "gridspan mpirun $options -n 1 sh solve.sh"; code=$?
[ "$(cat count)" = 1000 ] || broken "the job did not run (exit $code)"
seq 1000 | cmp -s - model && holds
defect "exit $code, and the model is gone"
