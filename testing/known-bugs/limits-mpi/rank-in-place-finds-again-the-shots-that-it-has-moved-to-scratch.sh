#!/bin/bash
# Under --in-place a rank moves a dead shot to $TMPDIR, sums all that `find .` gives, and moves it back. CONTROL=1: `find shots`.
. "$(dirname "$0")/lib.sh"
mkdir shots && echo 1 >shots/1.sgy && echo 2 >shots/2.sgy && echo 1000 >shots/dead.sgy || broken "no shots"
cat >stack.sh <<S
set -e
mv shots/dead.sgy \$TMPDIR
find $(control && echo shots || echo .) -name '*.sgy' | xargs cat | awk '{ sum += \$1 } END { print sum }'
mv \$TMPDIR/dead.sgy shots
S
right=$(TMPDIR=$TOP/installed $STOCK -n 1 sh stack.sh </dev/null) || broken "the stock launcher failed"
got=$(user "gridspan mpirun --in-place -n 1 --sites a sh stack.sh") || broken "the job failed"
[ "$got" = "$right" ] && holds
defect "exit 0 with $got, where the stock launcher gives $right"
