#!/bin/bash
# Under --in-place a rank moves the user's folder of 400 shots to its own /tmp, and then the job's gateway restarts. The node lives
# on, and must put all of them back in the working folder. CONTROL=1: the folder has 100.
. "$(dirname "$0")/lib.sh"
count=$(control && echo 100 || echo 400)
mkdir shots && seq $count | split -l1 -a4 - shots/ || broken "no shots"
user "gridspan mpirun --in-place -n 1 --sites a sh -c 'mv shots /tmp; echo up; sleep 600'" >"$TOP/said" 2>&1 & job=$!
within 60 'grep -q ^up "$TOP/said"' || broken "the rank did not start"
event '{ do = "kill", what = "leader", site = "a", for_s = 2 }'
wait $job; code=$?
[ $code = 1 ] || broken "exit $code: $(cat "$TOP/said")"
kept() { find . -type f -size +0 | wc -l; }
within 20 '[ $(kept) = $count ]' && holds
defect "$(kept) of $count shots are left. $(tail -1 "$TOP/said")"
