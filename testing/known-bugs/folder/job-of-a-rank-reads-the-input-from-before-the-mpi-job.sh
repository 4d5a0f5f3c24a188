#!/bin/bash
# A rank rewrites a file in the job's folder, adds a second, closes both, and submits a job on them. "Paths are as the
# calling rank sees them", but the job reads the user's disk: the old bytes, and without the new file. All exit with 0.
# CONTROL=1: the user makes the same changes before `mpirun`.
. "$(dirname "$0")/lib"
printf 'old1\0' >shot1.bin
printf '#!/bin/bash\nprintf "new1\\0" >shot1.bin; printf "new2\\0" >shot2.bin\n' >prepare
cat >rank <<'END'
#!/bin/bash
set -e
[ "$1" = 1 ] || ./prepare
cat shot*.bin >seen.out
gridspan run --input 'shot*.bin' --split file --reduce concat --output job.out -- cat
END
chmod +x prepare rank
control && ./prepare
user "$MPIRUN -n 1 --sites a ./rank $CONTROL" >"$TOP/log" 2>&1; code=$?
[ -s seen.out ] || broken "$(cat "$TOP/log")"
[ $code = 0 ] || { control && broken "$(cat "$TOP/log")"; tail -2 "$TOP/log"; holds; }
cmp -s seen.out job.out && holds
defect "the rank sees '$(tr '\0' ' ' <seen.out)', and its job ran on '$(tr '\0' ' ' <job.out)', with exit 0"
