#!/bin/bash
# A program uses MPI_Request_get_status_all if its MPI has it. MPICH 4.0 has not, but Gridspan's library defines it,
# and fails the job when it is called. CONTROL=1: it looks for a call that neither defines.
. "$(dirname "$0")/lib/lab.sh"
is_control && call=MPI_Remove_error_class || call=MPI_Request_get_status_all
mpicc.mpich -DCALL=$call -w -x c -o solver - <<'END' || setup_failed compiler
#include <mpi.h>
int CALL(int, MPI_Request *, int *, MPI_Status *) __attribute__((weak));
int main(int count, char **words) {
  MPI_Request none = MPI_REQUEST_NULL;
  int done;
  MPI_Init(&count, &words);
  if (CALL) CALL(1, &none, &done, MPI_STATUSES_IGNORE);
  else MPI_Request_get_status(none, &done, MPI_STATUS_IGNORE);
  MPI_Finalize();
}
END
said=$(user "gridspan mpirun -n 1 ./solver" 2>&1) && holds
grep -q get_status_all <<<"$said" || setup_failed "$said"
defect "$(grep -m1 get_status_all <<<"$said")"
