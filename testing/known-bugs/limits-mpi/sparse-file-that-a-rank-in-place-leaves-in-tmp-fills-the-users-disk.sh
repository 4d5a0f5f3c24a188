#!/bin/bash
# Under --in-place a rank leaves a scratch file in /tmp that is 300 MB long and holds one block. Its copy in the user's folder takes
# all 300 MB. CONTROL=1: the file is in $TMPDIR.
. "$(dirname "$0")/lib.sh"
echo "cd $(control && echo '$TMPDIR' || echo /tmp); echo cells >work; truncate -s 300M work" >solver.sh
user "gridspan mpirun --in-place -n 1 --sites a sh solver.sh"; code=$?
[ $code = 0 -o $code = 5 ] || broken "exit $code"
used=$(du -sm . | cut -f1)
((used < 10)) && holds
defect "a scratch file of one block takes $used MB of the user's disk"
