#!/bin/bash
# A colleague's program has her group's log open. A rank adds a row to it under --no-shared-folder, and she then adds hers.
# All rows must be in the log, or `mpirun` must tell of a conflict.
# CONTROL=1: the job has a shared folder.
. "$(dirname "$0")/lib.sh"
echo first >log && chmod 666 log && chown 1234 log || broken "no log"
setpriv --reuid 1234 --regid 1234 --clear-groups sh -c "until [ -e '$TOP/delivered' ]; do sleep 0.1; done; echo hers" >>log & colleague=$!
user "$ORDINARY gridspan mpirun -n 1 $(control || echo --no-shared-folder) sh -c 'echo job >>log'"; code=$?
touch "$TOP/delivered"; wait $colleague || broken "the colleague wrote nothing"
grep -q job log* || broken "exit $code, and the job's row is missing"
grep -q hers log* && holds
defect "exit $code, and her row is in no file: the log has $(xargs <log)"
