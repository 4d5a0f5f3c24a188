#!/bin/bash
# A rank submits a job whose input is another site's survey. That is then replaced. `gridspan run --id` would be
# refused, but the same `mpirun --id` gives the old survey's answer: nothing records the inputs of jobs that ranks submit.
# CONTROL=1: the input is in the working folder, where the rank itself looks at it.
. "$(dirname "$0")/lib.sh"
shots=$(gridspan lab dir b)/shots; input="b:$shots/*"
control && shots=shots input="shots/*"
mkdir "$shots"
cp "$(command -v gridspan)" "$TOP/installed/"
echo "$TOP/installed/gridspan run --id image --input '$input' --split file --reduce concat --output image -- cat && cat image" >night.sh
job="gridspan mpirun --id night -n 1 --sites a sh night.sh"
echo monday >"$shots/1"
[ "$(user "$job")" = monday ] || broken "the job failed"
[ "$(user "$job")" = monday ] || broken "it cannot attach at all"
echo wednesday >"$shots/1"
answer=$(user "$job") && [ "$answer" != wednesday ] || holds
defect "exit 0 with the image of $answer, though the survey is that of wednesday"
