#!/bin/bash
# A user submits a filter, and then an MPI program on all slots, whose rank submits a job on `job:clean`. That job may use
# the ranks' nodes, but the one for which it waits may not. So all three wait for ever.
# CONTROL=1: the filter has ended before the ranks start.
. "$(dirname "$0")/lib.sh"
cp "$(command -v gridspan)" "$TOP/installed/"
cat >night.sh <<S
mkdir first 2>/dev/null || { until [ -e over ]; do sleep 1; done; exit; }
$TOP/installed/gridspan run --id image --input job:clean --split file --reduce concat --output image -- cat 2>/dev/null; touch over
S
user "gridspan submit --id clean --tasks 60 --reduce concat -- sh -c 'sleep 2; echo shot'" >/dev/null || broken "the job was refused"
control && user "gridspan wait clean" 2>/dev/null
LIMIT=70 user "timeout -s KILL 60 gridspan mpirun -n 12 sh night.sh" && [ "$(wc -l <image)" = 60 ] && holds
user "gridspan status image" | grep -q "job:clean has not ended" || broken "the MPI job failed"
defect "after 60 s the ranks' job still waits for one of 10 s: $(user 'gridspan status clean' | sed -n '1p;$p' | xargs)"
