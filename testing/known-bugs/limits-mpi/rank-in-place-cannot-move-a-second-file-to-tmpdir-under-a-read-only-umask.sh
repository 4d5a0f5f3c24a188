#!/bin/bash
# Under --in-place a rank that makes all its files read-only, by its umask, moves two shots to $TMPDIR and back.
# CONTROL=1: its umask lets it write.
. "$(dirname "$0")/lib.sh"
mkdir shots && echo 1 >shots/1.sgy && echo 2 >shots/2.sgy || broken "no shots"
cat >"$TOP/installed/stage.sh" <<S
umask $(control && echo 022 || echo 222)
mv shots/1.sgy \$TMPDIR && mv shots/2.sgy \$TMPDIR && mv \$TMPDIR/*.sgy shots
S
said=$(user "gridspan mpirun --in-place -n 1 --sites a bash $TOP/installed/stage.sh" 2>&1) && holds
grep -q "cannot move 'shots/2.sgy'.*Permission denied" <<<"$said" || broken "$said"
defect "the second move fails with 'Permission denied'"
