#!/bin/bash
# A job continues from its restart files. Rank 0 alone first reads the step, through a descriptor that could write, as in
# Fortran. Rank 1 has nothing to write at one step. Their looks are then equal, and different steps are paired. A node dies.
# CONTROL=1: rank 0 reads the step read-only, so that the checkpoints are skipped.
. "$(dirname "$0")/lib/lab.sh"
mpicc.mpich -o solver "$HERE/lib/looking_steps.c" || setup_failed compiler
for rank in 0 1; do head -c 16 /dev/zero >state$rank.dat; done
how=header,idle; is_control && how=idle
user "gridspan mpirun --id job -n 2 --sites b,c --map-by round-robin --checkpoint-each 'state*.dat' ./solver $how" >"$TOP/out" 2>"$TOP/err" &
job=$!
is_ready() { has_checkpoint job 8 || { is_control && grep -q 'is skipped' "$TOP/err"; }; }
within 40 is_ready || grep -q 'is skipped' "$TOP/err" || setup_failed "no checkpoint 8: $(cat "$TOP/err")"
gridspan lab event '{ do = "kill", what = "nodes", site = "c", fraction = 1.0, for_s = 1 }' >&2
wait $job; code=$?
grep -q halted "$TOP/err" || { has_checkpoint job 8 && setup_failed "the job was not halted"; }
[ $code = 0 ] && [ "$(cat "$TOP/out")" = 1636 ] && holds
defect "exit $code with '$(cat "$TOP/out")'; one machine gives 1636"
