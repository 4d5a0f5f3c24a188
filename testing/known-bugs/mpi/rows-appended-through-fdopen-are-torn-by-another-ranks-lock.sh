#!/bin/bash
# On each of two nodes one rank adds rows of 1,000 bytes to one table, through fdopen(descriptor, "a") and with one write
# a row, while another rank locks a file of its own. O_APPEND is set after the open, so the rows pass Linux's cache, which
# cuts them at each page's end. A lock publishes the first part alone, and the other node's rows land within the row.
# CONTROL=1: open() is given O_APPEND too.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/rows.c" <<'S'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
int main(int argc, char **argv) {
    int rank, is_over = 0;
    char row[1000] = "";
    MPI_Request end;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(row, "own.%d", rank);
    int own = open(row, O_RDWR | O_CREAT, 0644);
    FILE *table = rank % 2 ? NULL : fdopen(open("table", O_WRONLY | O_CREAT | (*argv[1] == '1' ? O_APPEND : 0), 0644), "a");
    memset(row, 'a' + rank, 999);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; table && i < 10000; i++) fprintf(table, "%s\n", row), fflush(table);
    if (table && fclose(table)) return 1;
    MPI_Ibarrier(MPI_COMM_WORLD, &end);
    while (!is_over) flock(own, LOCK_EX), flock(own, LOCK_UN), MPI_Test(&end, &is_over, MPI_STATUS_IGNORE);
    return MPI_Finalize();
}
S
mpicc.openmpi -o rows "$TOP/rows.c" || broken "no compiler"
whole() { awk 'length == 999 && /^(a+|c+)$/' table | wc -l; }
$STOCK -n 4 ./rows "${CONTROL:-0}" </dev/null && [ "$(whole)" = 20000 ] && rm table || broken "the stock launcher failed"
user "gridspan mpirun -n 4 -N 2 --sites a ./rows ${CONTROL:-0}" || broken "the job failed"
[ "$(whole)" = 20000 ] && holds
defect "exit 0, and only $(whole) of the 20000 rows are whole"
