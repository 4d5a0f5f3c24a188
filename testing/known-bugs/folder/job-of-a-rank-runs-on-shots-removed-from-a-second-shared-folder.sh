#!/bin/bash
# J1. The survey is in a folder that `mpirun --share` adds. A rank removes a bad shot from it, and submits a job on the rest. In the job's own
# folder that is refused. Here the job runs on the bad shot too, and all exits with 0. CONTROL=1: the user removes it before `mpirun`.
. "$(dirname "$0")/lib"
SURVEY=${DIR%/*}/survey; mkdir "$SURVEY"
printf 'good\0' >"$SURVEY/shot1.bin"; control || printf 'bad\0' >"$SURVEY/shot2.bin"
cat >rank <<'END'
#!/bin/bash
set -e
rm -f "$1/shot2.bin"
cat "$1"/shot*.bin >seen.out
gridspan run --input "$1/shot*.bin" --split file --reduce concat --output job.out -- cat
END
chmod +x rank
user "$MPIRUN -n 1 --sites a --share $SURVEY ./rank $SURVEY" >"$TOP/log" 2>&1; code=$?
[ -s seen.out ] || broken "$(cat "$TOP/log")"
[ $code = 0 ] || { control && broken "$(cat "$TOP/log")"; tail -2 "$TOP/log"; holds; }
cmp -s seen.out job.out && holds
defect "the rank sees '$(tr '\0' ' ' <seen.out)', and its job ran on '$(tr '\0' ' ' <job.out)', with exit 0"
