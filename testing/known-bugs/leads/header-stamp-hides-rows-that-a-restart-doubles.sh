#!/bin/bash
# At each start a program stamps the first line of its table, and then appends a row a step. After a restart from its
# restart file, rows are there twice. mpirun must name the file and exit with 5, and exits with 0.
# CONTROL=1: it does not stamp the header again.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/solver.c" <<'S'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, done = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    FILE *file = fopen("restart", "r");
    if (file && (fscanf(file, "%d", &done) != 1 || fclose(file))) return 1;
    if (!rank && (!done || !atoi(argv[1]))) {
        file = fopen("table", done ? "r+" : "w");
        fprintf(file, "# last started %12ld\n", (long)time(0));
        fclose(file);
    }
    for (int step = done + 1; step <= 12; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (step == 11 && atoi(getenv("GRIDSPAN_RESTARTS")) == 0) sleep(1000); /* a long step */
        if (rank) continue;
        file = fopen("table", "a"); fprintf(file, "%d\n", step); fclose(file);
        if (step % 3 == 0) { file = fopen("restart", "w"); fprintf(file, "%d\n", step); fclose(file); }
    }
    return MPI_Finalize();
}
S
mpicc.openmpi -o solver "$TOP/solver.c" || broken "no compiler"
user "gridspan mpirun --id j -n 2 --sites a,b --map-by round-robin --checkpoint-on restart ./solver ${CONTROL:-0}" 2>"$TOP/said" & job=$!
within 60 'has_checkpoint j 2' || broken "no second checkpoint"
event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 1 }'
wait $job; code=$?
cat "$TOP/said" >&2
[ "$(cat restart)" = 12 ] || broken "the job did not end (exit $code)"
rows=$(grep -v '#' table | xargs)
[ "$rows" = "$(seq 12 | xargs)" ] && holds
[ $code = 5 ] && grep -q table "$TOP/said" && holds
[ $code = 0 ] || broken "exit $code"
defect "exit 0, and the table has the rows $rows"
