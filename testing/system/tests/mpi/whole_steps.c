/* Each of three steps adds a row to a table, sums over the ranks and saves its state. The first start stops
 * in the third, after the sum, and a restart prints what it finds. The restart file is named after the way:
 * "filled" has a header of rank 0's and parts from MPI-IO, "renamed" is put in place over a shorter first
 * state, and to "turns" the ranks append one after another. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void put(const char *name, const char *mode, char step, int bytes) {
    FILE *file = fopen(name, mode);
    while (bytes--) fputc(step, file);
    fclose(file);
}

int main(int count, char **words) {
    int rank, ranks, total;
    char *way = words[1], rows[32], command[99];
    MPI_File shared;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    sprintf(rows, "%s.rows", way);
    if (atoi(getenv("GRIDSPAN_RESTARTS"))) {
        sprintf(command, "echo $(cat %s) $(cat %s)", way, rows);
        return (rank == 0 && system(command)) || MPI_Finalize();
    }
    if (rank == 0 && strcmp(way, "renamed") == 0) put(way, "w", '0', 1);
    for (char step = '1';; step++) {
        if (rank == 0) put(rows, "a", step, 1);
        MPI_Allreduce(&rank, &total, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (step == '3') {
            if (rank == 0) fputs("stopped\n", stderr);
            sleep(600);
        }
        if (strcmp(way, "renamed") == 0) {
            if (rank == 0) put("new", "w", step, 2), rename("new", way);
            continue;
        }
        if (rank == 0) put(way, "w", step, 1);
        if (strcmp(way, "filled") == 0) {
            MPI_File_open(MPI_COMM_WORLD, way, MPI_MODE_WRONLY, MPI_INFO_NULL, &shared);
            MPI_File_write_at(shared, 1 + rank, &step, 1, MPI_CHAR, MPI_STATUS_IGNORE);
            MPI_File_close(&shared);
            continue;
        }
        for (int turn = 1; turn < ranks; turn++) {
            MPI_Barrier(MPI_COMM_WORLD);
            /* A rank writes only once rank 0 has left the barrier, so that each run is alike. */
            MPI_Bcast(&total, 1, MPI_INT, 0, MPI_COMM_WORLD);
            if (rank == turn) put(way, "a", step, 1);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
}
