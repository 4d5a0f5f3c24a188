#!/bin/bash
# A program that is linked to MPICH prints its table through a filter in Perl, calls for a checkpoint at each step,
# and loses a node once. With exit 0, the table must be whole.
# CONTROL=1: it is linked to Open MPI.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/solver.c" <<'S'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int gridspan_checkpoint(void) __attribute__((weak));
int main(void) {
  char path[4096];
  int step = 0;
  MPI_Init(0, 0);
  sprintf(path, "%s/step", getenv("GRIDSPAN_CHECKPOINT"));
  FILE *table = popen("perl -pe 1", "w"), *state = fopen(path, "r");
  if (state) fscanf(state, "%d", &step), fclose(state);
  while (step < 4) {
    if (step == 2 && !atoi(getenv("GRIDSPAN_RESTARTS"))) sleep(1000);
    fprintf(table, "%d\n", ++step), fflush(table), sleep(2);
    fprintf(state = fopen(path, "w"), "%d", step), fclose(state);
    gridspan_checkpoint();
  }
  pclose(table);
  return MPI_Finalize();
}
S
mpicc.$(control && echo openmpi || echo mpich) -w -o solver "$TOP/solver.c" || broken "the program did not compile"
user "gridspan mpirun --id j -n 1 --sites b ./solver >'$TOP/table' 2>'$TOP/said'" & job=$!
within 60 "has_checkpoint j 2" || broken "no checkpoint was taken: $(cat "$TOP/said")"
lose_nodes b
wait $job || broken "exit $?: $(cat "$TOP/said")"
[ "$(xargs <"$TOP/table")" = "1 2 3 4" ] && holds
defect "exit 0 with the rows $(xargs <"$TOP/table"), and not 1 2 3 4"
