#!/bin/bash
# Two shots of one length come out of an archive, which keeps dates to the second. Without a shared folder, a rank moves one to
# scratch and renames the other. The renamed one passes for both, so the first is gone, with exit 0.
# CONTROL=1: their dates differ by a second.
. "$(dirname "$0")/lib.sh"
echo first >shot1; echo other >shot2
touch -d '2020-01-01 12:00:00' shot1; touch -d "2020-01-01 12:00:0${CONTROL:-0}" shot2
user "gridspan mpirun --no-shared-folder -n 1 sh -c 'mv shot1 \$TMPDIR; mv shot2 shot2.done'"; code=$?
[ -e shot2.done ] || broken "the job failed"
grep -q first shot* && holds
defect "exit $code, and shot1 is gone: the folder has only $(ls | xargs)"
