#!/bin/bash
# In each step both ranks remove and write a field, rank 1 a little earlier, and after a barrier rank 0 writes the restart file.
# Rank 1 leaves out its field in step 2 alone. The later steps must give checkpoints. CONTROL=1: it leaves out none.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/solver.c" <<'S'
#include "steps.h"
int main(int count, char **words) {
    begin();
    for (long step = 1; step <= 12; step++) {
        meet();
        usleep(rank ? 500000 : 1000000);
        if (step != 2 || rank == 0 || words[1][0] == '1') unlink(named("field.%d", rank)), put(named("field.%d", rank), "w", step);
        meet();
        if (rank == 0) put("restart", "w", step);
    }
    return MPI_Finalize();
}
S
mpicc.mpich -I"$(dirname "$0")/lib" -o solver "$TOP/solver.c" || broken "no compiler"
options="--sites a,b --map-by round-robin --checkpoint-on restart --restart-files 'field.*'"
user "gridspan mpirun --id j -n 2 $options ./solver ${CONTROL:-0}" 2>"$TOP/said" || broken "exit $?: $(cat "$TOP/said")"
has_checkpoint j 4 && holds
defect "12 steps gave fewer than four checkpoints. $(xargs -0 <"$TOP/said")"
