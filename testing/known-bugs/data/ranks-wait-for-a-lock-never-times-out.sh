#!/bin/bash
# A rank waits a second for a lock, with `flock -w`. The tracing restarts the call that its timer should end.
# CONTROL=1: it does not wait.
. "$(dirname "$(readlink -f "$0")")/two-ranks.sh"
LIMIT=60 ranks "exec 9>\$TMPDIR/lock; flock 9; echo waiting; flock -w $((1 - ${CONTROL:-0})) \$TMPDIR/lock true || echo busy" && holds
grep -q waiting "$TOP/out" && ! grep -q busy "$TOP/out" || setup_failed "$(tail -1 "$TOP/err")"
defect "a wait of one second had not ended when the job's minute was over"
