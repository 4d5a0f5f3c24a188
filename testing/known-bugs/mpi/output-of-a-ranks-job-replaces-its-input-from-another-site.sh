#!/bin/bash
# A rank submits a job whose --output is by mistake its --input, which it writes as SITE:PATH. That is refused, unless the rank
# happens to be placed at another site. It sees the same file there, in the job's folder, and the survey is replaced.
# CONTROL=1: the rank is at the survey's site.
. "$(dirname "$0")/lib.sh"
site=b; control && site=a
cp "$(command -v gridspan)" "$TOP/installed/"
echo "$TOP/installed/gridspan run --input 'a:$DIR/*.sgy' --split file --reduce concat --output survey.sgy -- wc -l" >night.sh
seq 1000 >survey.sgy
user "gridspan mpirun -n 1 --sites $site sh night.sh" 2>"$TOP/said"; code=$?
[ $code = 0 ] || grep -q 'would replace it' "$TOP/said" || broken "exit $code: $(tail -1 "$TOP/said")"
for kept in survey*; do seq 1000 | cmp -s - "$kept" && holds; done
defect "exit $code, and the survey has been replaced by the job's output"
