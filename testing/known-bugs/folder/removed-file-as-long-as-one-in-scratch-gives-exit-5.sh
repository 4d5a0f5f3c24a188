#!/bin/bash
# A rank reads a flag and removes it. An unrelated counter in $TMPDIR has the same length, and is taken for its copy.
# CONTROL=1: the counter is longer.
. "$(dirname "$0")/lib"
echo y >flag
step=1; control && step=10
said=$(user "$MPIRUN -n 1 sh -c 'echo $step >\$TMPDIR/step; cat flag; rm flag'" 2>&1); code=$?
[ $code = 0 -a ! -e flag ] && holds
[ $code = 5 ] || broken "exit $code: $said"
defect "exit 5: $said"
