#!/bin/bash
# Under --in-place each step makes a field of 1 MB, moves it to $TMPDIR and removes it there. The user's folder must not keep them.
# CONTROL=1: it is copied and removed.
. "$(dirname "$0")/lib.sh"
cat >steps.sh <<S
set -e
for step in \$(seq 50); do
    head -c 1000000 /dev/urandom >field
    $(control && echo 'cp field $TMPDIR; rm field' || echo 'mv field $TMPDIR')
    cksum \$TMPDIR/field >>\$TMPDIR/log; rm \$TMPDIR/field
done
S
user "gridspan mpirun --in-place -n 1 --sites a sh steps.sh" || broken "the job failed"
left=$(du -sm . | cut -f1)
((left < 5)) && holds
defect "exit 0, and the working folder keeps $left MB of fields that the job made and removed"
