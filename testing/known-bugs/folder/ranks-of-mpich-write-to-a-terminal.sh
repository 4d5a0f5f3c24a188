#!/bin/bash
# An MPICH program writes binary traces to its standard output and, like those of Seismic Unix, refuses a terminal. MPICH's launcher gives it a pipe.
# CONTROL=1: it does not look.
. "$(dirname "$(readlink -f "$0")")/lib"
cat >solver.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  MPI_Init(0, 0);
  if (*getenv("CONTROL") == '0' && isatty(1)) return fputs("stdout can't be tty\n", stderr), 1;
  puts("traces");
  MPI_Finalize();
}
C
mpicc.mpich -o solver solver.c && [ "$(mpirun.mpich -n 1 ./solver)" = traces ] || broken "the stock launcher"
user "gridspan mpirun -n 1 ./solver >traces.su" 2>"$TOP/err" && [ "$(cat traces.su)" = traces ] && holds
defect "$(head -1 "$TOP/err")"
