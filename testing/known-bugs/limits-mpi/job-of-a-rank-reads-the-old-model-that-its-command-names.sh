#!/bin/bash
# A rank updates a model in the job's folder, and submits a job whose command names it by its full path. The kernels read
# the site's disk, which still has the old model, and both jobs exit with 0. The same path as --input is refused.
# CONTROL=1: the model is broadcast.
HOSTS=1
. "$(dirname "$0")/lib.sh"
kernel='-- cat $PWD/model'; control && kernel='--broadcast m=model -- cat {m}'
printf 'old\0' >model
cat >invert.sh <<S
printf 'new\\0' >model
gridspan run --tasks 1 --reduce concat --output gradient $kernel
S
user "gridspan mpirun -n 1 --sites a sh invert.sh" >"$TOP/said" 2>&1; code=$?
[ $code != 0 ] && grep -q /model "$TOP/said" && holds
[ $code = 0 ] || broken "exit $code: $(cat "$TOP/said")"
cmp -s model gradient && holds
defect "exit 0, and the kernel read the $(tr -d '\0' <gradient) model after the rank had written the $(tr -d '\0' <model) one"
