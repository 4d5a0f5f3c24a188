#!/bin/bash
# Under --in-place a rank moves the user's folder of 5,000 shots to its own /tmp, and the user cancels the job. All of them must be put
# back in the working folder. CONTROL=1: the rank exits with 1 instead.
. "$(dirname "$0")/lib.sh"
count=5000
mkdir shots && seq $count | split -l1 -a4 - shots/ || broken "no shots"
script="mv shots /tmp; echo up; $(control && echo exit 1 || echo sleep 600)"
user "gridspan mpirun --id j --in-place -n 1 --sites a sh -c '$script'" >"$TOP/said" 2>&1 & job=$!
within 60 'grep -q ^up "$TOP/said"' || broken "the rank did not start"
control || user "gridspan cancel j" || broken "no cancel"
wait $job; code=$?
[ $code = 1 ] || broken "exit $code: $(cat "$TOP/said")"
last=; until kept=$(find . -type f -size +0 | wc -l); [ $kept = "$last" ]; do last=$kept; sleep 8; done
[ $kept = $count ] && holds
defect "$kept of $count shots are left. $(tail -1 "$TOP/said")"
