#!/bin/bash
# Each of two ranks moves the folder in which the other works, at the same instant. CONTROL=1: they take turns.
. "$(dirname "$0")/lib"
mpicc.mpich -DCONTROL="$CONTROL" -x c -o solver - <<'END' || broken compiler
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int count, char **words) {
  const char *places[2][2] = {{"todo/0", "todo/1"}, {"done/0", "done/1"}};
  int rank, top = open(".", O_RDONLY);
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (chdir(places[0][rank])) return 1;
  for (int round = 0; round < 20; round++)
    for (int turn = 0; turn < 2; turn++) {
      MPI_Barrier(MPI_COMM_WORLD);
      if (turn == CONTROL * rank && renameat(top, places[round % 2][!rank], top, places[!(round % 2)][!rank])) return 1;
    }
  MPI_Finalize();
}
END
mkdir -p todo/{0,1} done
said=$(LIMIT=200 user "gridspan mpirun -n 2 --map-by round-robin --max-restarts 0 ./solver" 2>&1) && holds
grep -q 'could not follow' <<<"$said" || broken "$said"
defect "$(grep -m1 'could not follow' <<<"$said")"
