/* disagree WHAT RANK: that rank makes another call than the rest, after one that all agree on. */

#include <mpi.h>
#include <stdlib.h>
#include <string.h>

int main(int count, char **arguments) {
    int rank, mine[2] = {0}, all[64];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *what = arguments[1];
    int odd = rank == atoi(arguments[2]);
    MPI_Barrier(MPI_COMM_WORLD);
    if (strcmp(what, "root") == 0)
        MPI_Bcast(mine, 1, MPI_INT, odd ? rank : 0, MPI_COMM_WORLD);
    else if (strcmp(what, "size") == 0)
        MPI_Allreduce(mine, all, 1 + odd, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    else if (strcmp(what, "block") == 0)
        MPI_Gatherv(mine, 1 + odd, MPI_INT, all, (int[]){1, 1, 1, 1, 1, 1, 1, 1, 1},
                    (int[]){0, 1, 2, 3, 4, 5, 6, 7, 8}, MPI_INT, 0, MPI_COMM_WORLD);
    else if (strcmp(what, "short") == 0)
        MPI_Gatherv(mine, 2 - odd, MPI_INT, all, (int[]){2, 2, 2}, (int[]){0, 2, 4}, MPI_INT, 0, MPI_COMM_WORLD);
    else if (odd && strcmp(what, "ahead") == 0)
        for (int call = 0; call < 70; call++) MPI_Bcast(mine, 0, MPI_INT, rank, MPI_COMM_WORLD);
    else if (!odd)
        MPI_Barrier(MPI_COMM_WORLD);
    else if (strcmp(what, "kind") == 0)
        MPI_Reduce(mine, all, 1, MPI_INT, MPI_SUM, 0, MPI_COMM_WORLD);
    MPI_Finalize();
}
