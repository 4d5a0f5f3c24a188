#!/bin/bash
# --check names a reference file by its full path. An --output that names the same file replaces it.
# CONTROL=1: the kernel's command names it too, and the job is refused.
HOSTS=1
. "$(dirname "$0")/lib.sh"
seq 1000 >reference; cp reference "$TOP/original"
also=; control && also=$PWD/reference
user "gridspan run --tasks 1 --reduce concat --output reference --check 'grep -qxFf $PWD/reference' -- sh -c 'echo 7' $also" >"$TOP/said" 2>&1; code=$?
cmp -s reference "$TOP/original" || defect "exit $code, and the file that --check read now holds the result, $(cat reference)"
grep -q /reference "$TOP/said" && holds
broken "exit $code: $(cat "$TOP/said")"
