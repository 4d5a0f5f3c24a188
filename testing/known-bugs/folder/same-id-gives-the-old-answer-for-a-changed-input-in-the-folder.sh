#!/bin/bash
# A solver reads INPUT in its folder by a fixed name, as VASP and OpenFOAM do. The user edits it, and gives the same command again.
# CONTROL=1: the command names the file.
. "$(dirname "$(readlink -f "$0")")/lib"
cat >solver.c <<'C'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int side;
  MPI_Init(0, 0);
  if (fscanf(fopen("INPUT", "r"), "%d", &side) != 1) return 3;
  printf("%d\n", side * side);
  MPI_Finalize();
}
C
mpicc.mpich -o solver solver.c || broken compiler
command="gridspan mpirun --id area -n 1 ./solver $(control && echo INPUT)"
echo 3 >INPUT
[ "$(user "$command")" = 9 ] || broken "the first job"
echo 5 >INPUT
answer=$(user "$command") || holds
[ "$answer" = 25 ] && holds
defect "exit 0 with $answer for the square of 5"
