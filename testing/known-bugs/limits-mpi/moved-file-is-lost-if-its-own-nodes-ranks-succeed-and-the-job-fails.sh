#!/bin/bash
# Under --in-place rank 0 moves the survey to $TMPDIR and writes a new one's header. Rank 1, on another node, is to add the traces,
# and fails. The old survey must be kept. CONTROL=1: both ranks are on one node.
. "$(dirname "$0")/lib.sh"
echo shots >survey
cat >update.sh <<'S'
if [ $OMPI_COMM_WORLD_RANK = 0 ]; then mv survey $TMPDIR; echo header >survey; else sleep 5; exit 3; fi
S
said=$(user "gridspan mpirun --in-place -n 2 -N $(control && echo 2 || echo 1) --sites a sh update.sh" 2>&1); code=$?
[ $code = 3 ] && grep -qx header survey || broken "exit $code: $said"
grep -rqx shots . && holds
defect "the job has failed, and the old survey is nowhere"
