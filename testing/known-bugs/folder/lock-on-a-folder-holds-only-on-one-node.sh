#!/bin/bash
# "`flock` and `fcntl` locks hold across the job", but Linux never tells the mount of a lock on a folder, and nor does a program that
# lacks the preloaded library, as a static one does. Two such ranks on two nodes each
# add 1 to a counter under `flock results`. Both hold the lock at once, one addition is lost, and the exit code is 0.
# CONTROL=1: they lock a file in that folder.
. "$(dirname "$0")/lib"
mkdir results; echo 0 >results/count
control && lock=results/lock || lock=results
echo 'n=$(cat results/count); sleep 3; echo $((n + 1)) >results/count' >add.sh
user "$MPIRUN -n 2 --map-by round-robin env -u LD_PRELOAD flock $lock sh add.sh" || holds
[ "$(cat results/count)" = 2 ] && holds
defect "exit 0, and two additions under the lock gave $(cat results/count)"
