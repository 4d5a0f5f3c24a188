#!/bin/bash
# A program uses MPI_Request_get_status_all if its MPI has it, as mpi4py's wheels do. Open MPI has not, but Gridspan's library
# defines it, and fails the job when it is called. CONTROL=1: it looks for a call that neither defines.
. "$(dirname "$0")/lib/lab.sh"
is_control && call=MPI_Remove_error_class || call=MPI_Request_get_status_all
mpicc.openmpi -DCALL=$call -x c -o solver - <<'END' || setup_failed compiler
#include <mpi.h>
#include <stdio.h>
int CALL(int, MPI_Request *, int *, MPI_Status *) __attribute__((weak));
int main(int argc, char **argv) { MPI_Init(&argc, &argv); MPI_Request none = MPI_REQUEST_NULL; int done;
  if (CALL) CALL(1, &none, &done, MPI_STATUSES_IGNORE); else MPI_Request_get_status(none, &done, MPI_STATUS_IGNORE);
  printf("%d\n", done); MPI_Finalize(); }
END
timeout 30 mpirun.openmpi --allow-run-as-root -n 1 ./solver </dev/null >/dev/null || setup_failed "the stock launcher"
said=$(user "gridspan mpirun -n 1 ./solver" 2>&1) && holds
defect "it runs under the stock launcher, and here: $(tail -1 <<<"$said")"
