#!/bin/bash
# Under --in-place a rank copies the user's survey to $TMPDIR, removes the original and fails. A shared folder would keep the survey.
# CONTROL=1: the rank uses mv.
. "$(dirname "$0")/lib.sh"
seq 5000 >survey
if control; then away='mv surve[y] $TMPDIR'; else away='cp surve[y] $TMPDIR; rm surve[y]'; fi
user "gridspan mpirun --in-place -n 1 --sites a sh -c '$away; exit 3'" 2>"$TOP/said"
[ $? = 3 ] || broken "$(cat "$TOP/said")"
within 10 '[ -n "$(find . -name survey)" ]' && holds
defect "no copy of the survey is left, and mpirun said: $(tail -1 "$TOP/said")"
