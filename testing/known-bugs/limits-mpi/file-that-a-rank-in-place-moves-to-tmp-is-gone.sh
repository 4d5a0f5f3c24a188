#!/bin/bash
# Under --in-place a rank moves the user's survey to /tmp, which is its own and goes with the job. No copy is left.
# CONTROL=1: the job has a shared folder, and so keeps the original.
. "$(dirname "$0")/lib.sh"
seq 1000 >survey
user "gridspan mpirun $(control || echo --in-place) -n 1 --sites a sh -c 'mv sur* /tmp && touch moved'"; code=$?
[ -e moved ] || broken "the job did not run (exit $code)"
[ -n "$(find . -name 'survey*' -size +0)" ] && holds
defect "exit $code, and the survey is gone"
