#!/bin/bash
# A library has a session open. The program calls MPI_Init unless MPI_Initialized says that it has been called, as mpi4py and
# PETSc do. It is told so, since Gridspan made that call for the session, and the session's end then finalizes the program's world.
# CONTROL=1: it calls MPI_Init without asking.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/solver.c" <<'S'
#include <mpi.h>
#include <stdio.h>
int main(int count, char **words) {
    MPI_Session session;
    int is_initialized = 0, sum = 1;
    MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
    if (words[1][0] == '0') MPI_Initialized(&is_initialized);
    if (!is_initialized) MPI_Init(&count, &words);
    MPI_Session_finalize(&session);
    MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    printf("%d\n", sum);
    return MPI_Finalize();
}
S
mpicc.mpich -o solver "$TOP/solver.c" || broken "no compiler"
[ "$(timeout 60 mpirun.mpich -n 2 ./solver "${CONTROL:-0}" </dev/null | xargs)" = "2 2" ] || broken "the stock launcher failed"
sums=$(user "gridspan mpirun -n 2 ./solver ${CONTROL:-0}" 2>"$TOP/said") && [ "$(xargs <<<"$sums")" = "2 2" ] && holds
defect "the job fails: $(head -1 "$TOP/said")"
