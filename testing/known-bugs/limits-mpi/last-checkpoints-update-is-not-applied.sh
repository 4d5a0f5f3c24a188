#!/bin/bash
# A rank updates a part of the user's image, and a checkpoint saves that. The job then loses its node, and may not restart.
# The restart file comes back, but the image that belongs to it does not.
# CONTROL=1: the job is cancelled instead.
HOSTS=1
. "$(dirname "$0")/lib.sh"
head -c 8M /dev/zero >image; cp image "$TOP/wanted"
printf update | dd of="$TOP/wanted" bs=1 seek=5000 conv=notrunc status=none
cat >solver.sh <<'S'
printf update | dd of=image bs=1 seek=5000 conv=notrunc status=none
echo 1 >step
sleep 1
echo 2 >step
exec sleep 1000
S
user "gridspan mpirun --id j -n 1 --sites b --max-restarts 0 --checkpoint-on step sh solver.sh >'$TOP/said' 2>&1" & job=$!
within 60 'has_checkpoint j 1' || broken "no checkpoint: $(cat "$TOP/said")"
if control; then user "gridspan cancel j" >&2; else lose_nodes b; fi
wait $job; code=$?
[ -s step ] || broken "the restart file did not come back: $(cat "$TOP/said")"
cmp -s image "$TOP/wanted" && holds
defect "exit $code, with the restart file of step $(cat step) but an image that lacks its update. The folder has: $(ls | xargs)"
