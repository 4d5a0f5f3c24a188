#!/bin/bash
# Under --in-place a rank moves the shots into its folder in $TMPDIR, writes a wavefield beside them, and moves them back. The wavefield
# is scratch, and must not come to the user's folder. CONTROL=1: `mv` is given the full new name.
. "$(dirname "$0")/lib.sh"
mkdir shots && echo traces >shots/1.sgy || broken "no shots"
cat >stage.sh <<S
set -e
fast=\$(mktemp -d)
mv shots \$fast$(control && echo /shots)
head -c 20000000 /dev/urandom >\$fast/wavefield
mv \$fast/shots .
S
user "gridspan mpirun --in-place -n 1 --sites a sh stage.sh" || broken "the job failed"
left=$(find . -name wavefield)
[ -z "$left" ] && holds
defect "exit 0, and the working folder has got $left"
