#!/bin/bash
# At each step rank 0 writes a header into a new restart file and closes it, and then all ranks write their parts. A node dies between the two, at the first step.
# The header alone is the checkpoint. CONTROL=1: no node dies.
. "$(dirname "$0")/lib/lab.sh"
sed 's/close(open(name, O_WRONLY | O_CREAT | O_TRUNC, 0666))/fd = creat(name, 0666), write(fd, "", 1), close(fd)/; s/step == 6/step == 1/' "$HERE/lib/eight_steps.c" >solver.c
mpicc.openmpi -w -o solver solver.c || setup_failed compiler
python3 -c "import struct; open('state.dat', 'wb').write(struct.pack('<4q', 0, 1000, 0, 1000))" # What an earlier run has left.
user "gridspan mpirun --id job -n 2 --sites a,b --map-by round-robin --checkpoint-on state.dat ./solver emptied" >"$TOP/out" 2>"$TOP/err" &
job=$!
within 60 grep -qs 'long step' "$TOP/err" || setup_failed "$(cat "$TOP/err")"
sleep 2
is_control || gridspan lab event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 2 }' >&2
wait $job || setup_failed "$(cat "$TOP/err")"
[ "$(cat "$TOP/out")" = 2072 ] && holds
defect "exit 0 with $(cat "$TOP/out") for 2072"
