#!/bin/bash
# Every rank writes restart.STEP.RANK, and after a barrier rank 0 adds restart.STEP.index. The pattern marks the step, and all the
# files are of one. But rank 0's last came after one more collective call, so they are taken to be of different steps.
# CONTROL=1: no barrier before the index.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/solver.c" <<'S'
#include "steps.h"
int main(int count, char **words) {
    char name[64];
    begin();
    for (int step = 1; step <= 5; step++) {
        meet();
        sprintf(name, "restart.%d.%d", step, rank);
        put(name, "w", step);
        if (words[1][0] == '0') meet();
        if (rank == 0) put(named("restart.%d.index", step), "w", ranks);
        sleep(1);
    }
    return MPI_Finalize();
}
S
mpicc.mpich -I"$(dirname "$0")/lib" -o solver "$TOP/solver.c" || broken "no compiler"
user "gridspan mpirun --id j -n 2 --checkpoint-each 'restart.{step}.*' ./solver ${CONTROL:-0}" || broken "the job failed"
has_checkpoint j 1 && holds
defect "five whole steps were written, and no checkpoint was taken"
