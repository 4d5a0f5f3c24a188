#!/bin/bash
# A copy of a gateway's home lies in a node's `readable` folder, below 3,000 other entries. CONTROL=1: there are none.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
mkdir -p software/old/backup
[ "$CONTROL" = 1 ] || touch software/file{1..3000}
found; cp -a "$D/a/gateway" software/old/backup
NODE_SETTING="readable = [\"$W/software\"]" node n1 a; user a eve; ready eve
as eve run --tasks 1 --reduce concat -o found -- \
    sh -c "cd $W && test -d software/old && echo looked && grep -rl 'PRIVATE KEY' software/old; true" >said 2>&1 || fail "$(cat said)"
grep -q looked found || fail "the folder is not shown"
grep -q gateway found && defect "a kernel has read a gateway's key"
holds
