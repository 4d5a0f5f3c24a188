#!/bin/bash
# Two ranks wait for each other, each in a barrier of another communicator. Nothing stops the job, or says why it waits.
# CONTROL=1: both use the same one.
. "$(dirname "$0")/lib/lab.sh"
mpicc.mpich -DCONTROL="${CONTROL:-0}" -x c -o solver - <<'END' || setup_failed compiler
#include <mpi.h>
#include <stdio.h>
int main(int count, char **words) {
  MPI_Comm other;
  int rank;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_dup(MPI_COMM_WORLD, &other);
  puts("waiting"), fflush(stdout);
  MPI_Barrier(rank == 0 || CONTROL ? MPI_COMM_WORLD : other);
  MPI_Finalize();
}
END
(LIMIT=200 user "gridspan mpirun --id job -n 2 --map-by round-robin ./solver" >"$TOP/said" 2>&1; touch "$TOP/ended") &
within 120 grep -qs ^waiting "$TOP/said" || setup_failed "$(cat "$TOP/said")"
within 20 test -e "$TOP/ended" && holds
user "gridspan cancel job" >&2
defect "the job still runs 20 s after its ranks began to wait"
