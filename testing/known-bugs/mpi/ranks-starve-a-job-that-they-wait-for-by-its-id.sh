#!/bin/bash
# A user submits a job, and then an MPI program on all slots that waits for it by its id, as `gridspan_wait` and Python's
# `attach` do. Only a repeated submission lends the ranks' nodes to a job, so each waits for the other for ever.
# CONTROL=1: the rank attaches by submitting the same job again.
. "$(dirname "$0")/lib.sh"
cp "$(command -v gridspan)" "$TOP/installed/"
job="--id image --tasks 60 --reduce concat -- sh -c 'sleep 2; echo shot'"
attach="wait image"; control && attach="run --output image $job"
cat >night.sh <<S
mkdir first 2>/dev/null || { until [ -e over ]; do sleep 1; done; exit; }
$TOP/installed/gridspan $attach 2>/dev/null; touch over
S
user "gridspan submit $job" >/dev/null || broken "the job was refused"
LIMIT=70 user "timeout -s KILL 60 gridspan mpirun -n 12 sh night.sh" && holds
[ -d first ] || user "gridspan status image" | grep -q "no site has a node" || broken "the MPI job failed"
defect "after 60 s the ranks still wait for a job of 10 s: $(user 'gridspan status image' | sed -n '1p;$p' | xargs)"
