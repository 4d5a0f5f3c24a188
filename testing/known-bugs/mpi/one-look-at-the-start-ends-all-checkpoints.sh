#!/bin/bash
# A job continues from its restart files. Rank 0 alone first reads the step, through a descriptor that could write, as in
# Fortran. Every rank then writes its file at each of 40 steps, with a barrier. No checkpoint is ever saved.
# CONTROL=1: rank 0 reads the step read-only.
. "$(dirname "$0")/lib/lab.sh"
mpicc.mpich -o solver "$HERE/lib/looking_steps.c" || setup_failed compiler
for rank in 0 1; do head -c 16 /dev/zero >state$rank.dat; done
how=header; is_control && how=plain
user "gridspan mpirun --id job -n 2 --sites b,c --map-by round-robin --checkpoint-each 'state*.dat' ./solver $how" >"$TOP/out" 2>"$TOP/err" || setup_failed "$(cat "$TOP/err")"
has_checkpoint job 1 && holds
defect "40 steps, and no checkpoint was saved: $(head -1 "$TOP/err")"
