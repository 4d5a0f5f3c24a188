/* At each of three steps rank 0 empties the restart file and writes its part, and then rank 1 writes
 * its own. The first start stops while the file is empty for the third time. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    int rank, file;
    long state[2] = {0, 0}, total;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int is_first = atoi(getenv("GRIDSPAN_RESTARTS")) == 0;
    off_t own = rank * sizeof state;
    if (!is_first) {
        file = open("state", O_RDONLY);
        if (pread(file, state, sizeof state, own) != sizeof state || close(file)) return 1;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    while (++state[0] <= 3) {
        state[1] += state[0];
        if (rank == 0) close(open("state", O_WRONLY | O_CREAT | O_TRUNC, 0666));
        if (rank == 0 && state[0] == 3 && is_first) fputs("emptied again\n", stderr), sleep(600);
        if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        file = open("state", O_WRONLY);
        if (pwrite(file, state, sizeof state, own) != sizeof state || close(file)) return 1;
        if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Reduce(&state[1], &total, 1, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%ld\n", total);
    return MPI_Finalize();
}
