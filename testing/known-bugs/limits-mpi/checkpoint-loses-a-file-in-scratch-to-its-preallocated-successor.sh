#!/bin/bash
# A rank moves the user's survey to $TMPDIR, gives the filtered one its full length, and fills that in steps with a restart file.
# The job loses its node, and may not restart. The user's survey must still be somewhere in the folder.
# CONTROL=1: the successor only grows.
. "$(dirname "$0")/lib.sh"
head -c 1M /dev/urandom >survey; cp survey "$TOP/wanted"
length=1M; control && length=0
cat >solver.sh <<'S'
mv survey $TMPDIR/raw
truncate -s $1 survey
for step in 0 1 2; do
    dd if=$TMPDIR/raw of=survey bs=64k skip=$step seek=$step count=1 conv=notrunc,swab status=none
    echo $step >step
    sleep 1
done
exec sleep 1000
S
user "gridspan mpirun --id j -n 1 --sites b --max-restarts 0 --checkpoint-on step --restart-files survey bash solver.sh $length >'$TOP/said' 2>&1" & job=$!
within 20 'has_checkpoint j 1' || echo "no checkpoint" >&2
lose_nodes b
wait $job; code=$?
for file in *; do cmp -s "$file" "$TOP/wanted" && holds; done
defect "exit $code, and none of $(ls | xargs) has the survey's bytes. mpirun said: $(tail -2 "$TOP/said" | xargs -d '\n')"
