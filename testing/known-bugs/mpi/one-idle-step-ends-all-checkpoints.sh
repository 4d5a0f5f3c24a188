#!/bin/bash
# Every rank opens and closes its restart file at each of 40 steps. Rank 1 has nothing to write at step 4, and only then.
# No later checkpoint is saved. CONTROL=1: it writes at that step too.
. "$(dirname "$0")/lib/lab.sh"
mpicc.mpich -o solver "$HERE/lib/looking_steps.c" || setup_failed compiler
how=idle; is_control && how=plain
user "gridspan mpirun --id job -n 2 --sites b,c --map-by round-robin --checkpoint-each 'state*.dat' ./solver $how" >"$TOP/out" 2>"$TOP/err" || setup_failed "$(cat "$TOP/err")"
has_checkpoint job 10 && holds
defect "after 40 steps the last saved checkpoint is $(checkpoint_of job)"
