#!/bin/bash
# An intermediate job has ended. One site is lost, and an MPI program then takes the slots that are left. Its rank submits
# a job on those outputs. The lost ones must be computed again, but that may not use the ranks' nodes: all wait for ever.
# CONTROL=1: the ranks leave one node free.
. "$(dirname "$0")/lib.sh"
cp "$(command -v gridspan)" "$TOP/installed/"
cat >night.sh <<S
mkdir first 2>/dev/null || { until [ -e over ]; do sleep 1; done; exit; }
$TOP/installed/gridspan run --id image --input job:clean --split file --reduce concat --output image -- cat 2>/dev/null; touch over
S
user "gridspan submit --id clean --tasks 24 --reduce concat --intermediate -- sh -c 'sleep 1; echo shot \$GRIDSPAN_CHUNK' && gridspan wait clean" >/dev/null 2>&1 || broken "the first job failed"
event '{ do = "kill", what = "site", site = "c" }'
ranks=8; control && ranks=6
LIMIT=90 user "timeout -s KILL 80 gridspan mpirun -n $ranks --sites a,b sh night.sh" && [ "$(wc -l <image)" = 24 ] && holds
user "gridspan status clean" | grep -q "no site has a node" || broken "$(user 'gridspan status; gridspan status image; gridspan status clean')"
defect "after 80 s the ranks' job still waits for the lost outputs: $(user 'gridspan status clean' | sed -n '1p;$p' | xargs)"
