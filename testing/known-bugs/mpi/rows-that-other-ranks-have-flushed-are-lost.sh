#!/bin/bash
# Each rank keeps a table open, and flushes a row to it at each step. After a barrier rank 0 writes the restart file, and all meet again.
# A node dies seconds later. CONTROL=1: no node dies.
. "$(dirname "$0")/lib/lab.sh"
cat >solver.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  int rank, step = 0; char name[20];
  MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  FILE *file = fopen("restart.txt", "r");
  if (file && (fscanf(file, "%d", &step) != 1 || fclose(file))) return 9;
  sprintf(name, "table%d", rank);
  FILE *table = fopen(name, "a");
  while (step++ < 6) {
    if (step == 4 && *getenv("GRIDSPAN_RESTARTS") == '0') fprintf(stderr, "long step\n"), sleep(10);
    fprintf(table, "%d\n", step), fflush(table);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) file = fopen("restart.txt", "w"), fprintf(file, "%d\n", step), fclose(file);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Finalize();
}
C
mpicc.openmpi -o solver solver.c || setup_failed compiler
user "gridspan mpirun --id job -n 3 --sites a,b --checkpoint-on restart.txt ./solver" 2>"$TOP/err" &
job=$!
within 60 grep -qs 'long step' "$TOP/err" && within 10 has_checkpoint job 3 || setup_failed "$(cat "$TOP/err")"
sleep 3
is_control || gridspan lab event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 2 }' >&2
wait $job || setup_failed "$(cat "$TOP/err")"
for table in table0 table1 table2; do
    [ "$(xargs <$table)" = '1 2 3 4 5 6' ] || defect "exit 0, and $table has the rows $(xargs <$table)"
done
holds
