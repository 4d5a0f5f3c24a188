#!/bin/bash
# A colleague has made a sparse volume of 200 MB for her group, and a rank writes one trace into it. It must stay sparse.
# CONTROL=1: the volume is the user's own.
. "$(dirname "$0")/lib.sh"
truncate -s 200M volume && chmod 666 volume && { control || chown 1234 volume; } || broken "no volume"
user "$ORDINARY gridspan mpirun -n 1 --sites a sh -c 'printf trace | dd of=volume conv=notrunc status=none'" || broken "exit $?"
[ "$(head -c 5 volume)" = trace ] || broken "the trace did not come back"
taken=$(du -m volume | cut -f 1)
((taken < 10)) && holds
defect "a write of 5 bytes has made the volume take $taken MB of the disk"
