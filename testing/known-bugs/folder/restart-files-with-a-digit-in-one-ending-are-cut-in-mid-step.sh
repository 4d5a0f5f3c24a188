#!/bin/bash
# Each step writes restart.N.h5 and then restart.N.dat. The first name does not tell its step, so the second fires the cut.
# CONTROL=1: the pattern marks the step.
. "$(dirname "$(readlink -f "$0")")/lib"
GATES=$GRIDSPAN_LAB/world/shared
cat >solver <<S
latest() { cat restart.*.\$1 2>/dev/null | tail -1; }
[ \$GRIDSPAN_RESTARTS = 0 ] || exec echo "field=\$(latest h5) clock=\$(latest dat)"
for step in 1 2; do echo \$step >restart.\$step.h5; echo \$step >restart.\$step.dat; done
touch $GATES/written; until [ -e $GATES/go ]; do sleep .1; done; kill -9 \$\$
S
pattern='restart.*'; control && pattern='restart.{step}.*'
user "$MPIRUN --id job -n 1 --sites b --checkpoint-on '$pattern' bash solver" >"$TOP/said" &
within 60 '[ -e "$GATES/written" ]' || broken "the rank has not begun"
within 20 'has_checkpoint job 1'
touch "$GATES/go"
wait $! || broken "the job failed"
grep -qx 'field=\(.*\) clock=\1' "$TOP/said" && holds
defect "exit 0 after a restart from two steps: $(cat "$TOP/said")"
