#!/bin/bash
# A rank takes `flock .lock`. While the job runs, the user's own script takes it as the manual of flock shows, with `9>.lock`.
# The file is empty before and after, but it now counts as an input, and its date has moved.
# CONTROL=1: the user's script opens it with `9>>.lock`.
. "$(dirname "$0")/lib.sh"
: >.lock
user "gridspan mpirun -n 1 sh -c 'flock .lock echo begun; sleep 5; echo 1 >result'" >"$TOP/said" 2>&1 & job=$!
within 60 'grep -q begun "$TOP/said"' || broken "the job did not begin"
if control; then flock 9 9>>.lock; else flock 9 9>.lock; fi
wait $job && holds
defect "exit $?: $(tail -1 "$TOP/said" | sed "s|$DIR/||")"
