#!/bin/bash
# The kernel is given a folder, and reads the model in it. An --output that names that model by mistake replaces it.
# CONTROL=1: the command names the model itself, and the job is refused.
HOSTS=1
. "$(dirname "$0")/lib.sh"
mkdir models; seq 1000 >models/vp; cp models/vp "$TOP/original"
kernel="sh -c 'wc -l <\$0/vp' $PWD/models"; control && kernel="sh -c 'wc -l <\$0' $PWD/models/vp"
user "gridspan run --tasks 1 --reduce concat --output models/vp -- $kernel" >"$TOP/said" 2>&1; code=$?
cmp -s models/vp "$TOP/original" || defect "exit $code, and the model that the kernel read now holds the result, $(cat models/vp)"
grep -q models/vp "$TOP/said" && holds
broken "exit $code: $(cat "$TOP/said")"
