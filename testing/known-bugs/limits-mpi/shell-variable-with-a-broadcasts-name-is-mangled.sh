#!/bin/bash
# The kernel's shell has a variable with the name of a broadcast file. Its ${model} becomes $/PATH, so the pipeline reads
# nothing, and the job exits with 0.
# CONTROL=1: it is written $model.
HOSTS=1
. "$(dirname "$0")/lib.sh"
seq 100 >vp
use='${model}'; control && use='$model'
user "gridspan run --tasks 1 --broadcast model=vp --reduce concat --output rows -- sh -c 'model={model}; cat $use | wc -l'" >"$TOP/said" 2>&1; code=$?
[ $code = 2 ] && grep -qF '{model}' "$TOP/said" && holds
[ $code = 0 ] || broken "exit $code: $(cat "$TOP/said")"
[ "$(cat rows)" = 100 ] && holds
defect "exit 0 with $(cat rows) rows of the model's 100"
