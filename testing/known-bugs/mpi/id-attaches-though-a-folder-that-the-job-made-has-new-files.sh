#!/bin/bash
# A rank makes a folder of corrections unless it is there, and applies those in it. The user then puts one there. The same
# `mpirun --id` must be refused, but looks into a folder that the job has made are not recorded.
# CONTROL=1: the folder is there before the job.
. "$(dirname "$0")/lib.sh"
echo 'mkdir -p picks; cat picks/by-hand 2>/dev/null || echo automatic; ls picks' >solve.sh
control && mkdir picks
job="gridspan mpirun --id j -n 1 sh solve.sh"
[ "$(user "$job")" = automatic ] || broken "the job failed"
echo corrected >picks/by-hand
answer=$(user "$job") && [ "$answer" != "$(sh solve.sh)" ] || holds
defect "exit 0 with the old answer, '$answer', though a file that the rank looked for is there now"
