#!/bin/bash
# A rank moves the survey to $TMPDIR, makes room for the filtered one in its place, and fails before it has written any.
# A file as long passes for the survey moved back, so the user is left with zeros.
# CONTROL=1: the new file is shorter.
. "$(dirname "$0")/lib.sh"
size='-r $TMPDIR/survey'; control && size='-s 100'
echo "mv survey \$TMPDIR; truncate $size survey; exit 7" >filter.sh
seq 1000 >survey
user "gridspan mpirun -n 1 sh filter.sh"
[ $? = 7 ] || broken "the job did not run"
for kept in survey*; do seq 1000 | cmp -s - "$kept" && holds; done
defect "the job has failed, and only zeros are left of the survey"
