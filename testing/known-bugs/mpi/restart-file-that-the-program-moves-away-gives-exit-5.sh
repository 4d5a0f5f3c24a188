#!/bin/bash
# Each step writes a numbered restart file last. A start moves the latest to restart.in and reads it, so nothing is undone or lost.
# mpirun takes the moved file for one that the restart has undone. CONTROL=1: no node dies.
. "$(dirname "$0")/lib/lab.sh"
cp "$HERE/lib/steps.h" . && cat >solver.c <<'C'
#include "steps.h"
int main(void) {
    begin();
    long step = 6, state = 0;
    if (rank == 0) {
        while (step && rename(named("dump.%d", step), "restart.in")) step--;
        state = get("restart.in", 0);
    }
    MPI_Bcast(&step, 1, MPI_LONG, 0, MPI_COMM_WORLD);
    while (++step <= 6) {
        if (step == 4) long_step();
        meet();
        if (rank == 0) put(named("dump.%d", step), "w", state += step);
    }
    if (rank == 0) printf("%ld\n", state);
    return MPI_Finalize();
}
C
. "$HERE/lib/one_restart.sh" "-n 2 --sites a,b --map-by round-robin --checkpoint-on 'dump.*'" "" 3
[ "$(cat "$TOP/out")" = 21 ] || setup_failed "$(cat "$TOP/out") for 21"
[ $code = 0 ] && holds
defect "exit $code for a right result: $(tail -1 "$TOP/err")"
