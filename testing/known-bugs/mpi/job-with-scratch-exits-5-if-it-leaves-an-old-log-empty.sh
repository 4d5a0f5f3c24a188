#!/bin/bash
# A run has failed and left its errors in a file. The next, without a shared folder, is sound: it leaves that file empty, and has
# a byte in $TMPDIR. An empty file is no successor, so the old errors are taken for moved to scratch.
# CONTROL=1: the second run warns of something.
. "$(dirname "$0")/lib.sh"
echo 'no such model' >errors
echo 'exec 2>errors; echo >$TMPDIR/work; echo image >out' >solve.sh
control && echo 'echo warning >&2' >>solve.sh
user "gridspan mpirun --no-shared-folder -n 1 sh solve.sh"; code=$?
[ "$(cat out)" = image ] || broken "the job failed"
[ $code = 0 ] && holds
defect "a sound job exits with $code, and leaves $(ls | xargs)"
