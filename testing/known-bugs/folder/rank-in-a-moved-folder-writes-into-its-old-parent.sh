#!/bin/bash
# Rank 1 works in running/case. Rank 0, on another node, moves that to done/. Rank 1 does not look for it there, and writes ../summary.
# On one machine that is done/summary. Here it is running/summary, with exit 0. CONTROL=1: rank 1 moves it itself.
. "$(dirname "$0")/lib"
mkdir -p running/case done
control && mover=1 || mover=0
cat >job.sh <<END
top=\$PWD
[ \$GRIDSPAN_RANK = 0 ] || { cd running/case; : >"\$top/entered"; }
until [ -e "\$top/entered" ]; do sleep 0.1; done
[ \$GRIDSPAN_RANK != $mover ] || { mv "\$top/running/case" "\$top/done"; : >"\$top/moved"; }
until [ -e "\$top/moved" ]; do sleep 0.1; done
[ \$GRIDSPAN_RANK = 0 ] || /bin/pwd -P >../summary
END
user "$MPIRUN -n 2 --sites a bash job.sh"; code=$?
[ "$(cat done/summary)" = "$DIR/done/case" ] && holds
defect "exit $code, and the rank wrote $(grep -H . */summary)"
