#!/bin/bash
# A job has run on a file, which the user has then deleted. The next night's rank makes that file anew, and submits the same job
# under its id. The site's disk has no such file, so the rank's own is never looked at, and it gets the old answer.
# CONTROL=1: the old file is still there, and the job is refused.
. "$(dirname "$0")/lib.sh"
cp "$(command -v gridspan)" "$TOP/installed/"
job="$TOP/installed/gridspan run --id image --input shots --split file --reduce concat --output image -- cat"
printf 'monday\0' >shots
user "$job" 2>/dev/null || broken "the first job failed"
rm image; control || rm shots
echo "printf 'wednesday\\0' >shots; $job >&2 || exit 7; head -c -1 image" >night.sh
answer=$(user "gridspan mpirun -n 1 --sites a sh night.sh"); code=$?
[ $code = 7 ] || [ "$answer" = wednesday ] && holds
[ $code = 0 ] || broken "exit $code"
defect "exit 0 with the image of $answer, though the rank's input is that of wednesday"
