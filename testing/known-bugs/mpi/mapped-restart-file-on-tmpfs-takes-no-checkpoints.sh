#!/bin/bash
# The nodes' scratch is a tmpfs, as on nodes without disks. At each of 30 steps a rank opens its restart file, maps it, reads and
# writes it, unmaps it and closes it. tmpfs leaves the file's time as it was, so only the first close counts, and nothing is said.
# CONTROL=1: it is written with pwrite.
[ -n "${APART:-}" ] || APART=1 exec unshare --mount "$0"
mount -t tmpfs -o size=1500m scratch /mnt || exit 2
TMPDIR=/mnt . "$(dirname "$0")/lib/lab.sh"
mpicc.mpich -o solver "$HERE/lib/in_place_steps.c" || setup_failed compiler
how=mapped; is_control && how=always
user "gridspan mpirun --id job -n 2 --sites b,c --map-by round-robin --checkpoint-each 'state*.dat' ./solver $how own" >"$TOP/out" 2>"$TOP/err" || setup_failed "$(cat "$TOP/err")"
has_checkpoint job 10 && holds
defect "the last checkpoint of 30 steps is $(checkpoint_of job)"
