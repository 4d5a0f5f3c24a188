#!/bin/bash
# A rank's script moves the survey to the node's fast disk, and leaves a link for the solver. The link counts as the survey's
# successor, so the user is left with a link into scratch space that has gone.
# CONTROL=1: the link has another name.
. "$(dirname "$0")/lib.sh"
link=survey; control && link=input
echo "mv survey \$TMPDIR; ln -s \$TMPDIR/survey $link; wc -l <$link >count" >solve.sh
seq 1000 >survey
user "gridspan mpirun -n 1 sh solve.sh"; code=$?
[ "$(cat count)" = 1000 ] || broken "the job did not run (exit $code)"
for kept in survey*; do [ ! -L "$kept" ] && seq 1000 | cmp -s - "$kept" && holds; done
defect "exit $code, and all that is left of the survey is a link into the scratch space of a job that has ended"
