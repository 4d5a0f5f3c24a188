#!/bin/bash
# Under --in-place a rank moves the shots to the node's disk, leaves a link in their place, reads them and succeeds. They must be kept.
# CONTROL=1: it leaves no link.
. "$(dirname "$0")/lib.sh"
mkdir shots && echo traces >shots/1.sgy || broken "no shots"
echo "mv shots \$TMPDIR; $(control || echo 'ln -s $TMPDIR/shots shots;') cksum \$TMPDIR/shots/*" >stage.sh
said=$(user "gridspan mpirun --in-place -n 1 --sites a sh stage.sh" 2>&1); code=$?
grep -q 1.sgy <<<"$said" || broken "exit $code: $said"
grep -rqx traces . && holds
defect "exit $code with no warning, and only a dangling link is left of the shots"
