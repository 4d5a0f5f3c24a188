#!/bin/bash
# An MPI process is killed once, and its script goes on to another command. The job fails, where it should restart.
# CONTROL=1: the script uses exec.
. "$(dirname "$0")/lib/lab.sh"
mpicc.mpich -x c -o solver - <<'END' || setup_failed compiler
#include <mpi.h>
#include <signal.h>
#include <stdlib.h>
int main(int count, char **words) {
  MPI_Init(&count, &words);
  if (atoi(getenv("GRIDSPAN_RESTARTS")) == 0) raise(SIGKILL);
  MPI_Finalize();
}
END
is_control && how=exec
said=$(user "gridspan mpirun --mpi mpich -n 1 sh -c '$how ./solver; echo tidied'" 2>&1) && holds
grep -q MPI_Finalize <<<"$said" || setup_failed "$said"
defect "there was no restart: $(tail -1 <<<"$said")"
