/* At each of three steps rank 0 writes a header into a new restart file, and the ranks' parts follow in
 * turn. With "others", rank 0 writes its part along with the header, and a barrier tells rank 1 so.
 * The first start stops after the third header. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
    int rank, file, is_apart = strcmp(words[1], "all") == 0;
    long state[2] = {0, 0}, total;
    const char *name = is_apart ? "state.all" : "state.others";
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int is_first = atoi(getenv("GRIDSPAN_RESTARTS")) == 0;
    off_t own = 4 + rank * sizeof state;
    if (!is_first) {
        file = open(name, O_RDONLY);
        if (pread(file, state, sizeof state, own) != sizeof state || close(file)) return 1;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    while (++state[0] <= 3) {
        state[1] += state[0];
        if (rank == 0) {
            file = creat(name, 0666);
            if (write(file, "head", 4) != 4) return 1;
            if (!is_apart && write(file, state, sizeof state) != sizeof state) return 1;
            if (close(file)) return 1;
            if (state[0] == 3 && is_first) fputs("begun again\n", stderr), sleep(600);
        }
        if (!is_apart) MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 1 || is_apart) {
            file = open(name, O_WRONLY);
            if (pwrite(file, state, sizeof state, own) != sizeof state || close(file)) return 1;
        }
        if (rank == 0) MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Reduce(&state[1], &total, 1, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%ld\n", total);
    return MPI_Finalize();
}
