/* Each rank adds up the steps at which it has work, in a file that it opens as Fortran does. Rank 0
 * alone first looks at its file. Rank 1 has no work at step 2. The first start stops after step 4. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    int rank, file;
    long state[2], total;
    char name[32];
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    sprintf(name, "state.%d", rank);
    file = open(name, rank == 0 ? O_RDWR : O_RDONLY);
    if (read(file, state, sizeof state) != sizeof state || close(file)) return 1;
    long step = state[0];
    MPI_Bcast(&step, 1, MPI_LONG, 0, MPI_COMM_WORLD);
    while (++step <= 6) {
        file = open(name, O_RDWR);
        if (rank == 0 || step != 2) {
            state[0] = step;
            state[1] += step;
            if (write(file, state, sizeof state) != sizeof state) return 1;
        }
        close(file);
        MPI_Barrier(MPI_COMM_WORLD);
        if (step == 4 && atoi(getenv("GRIDSPAN_RESTARTS")) == 0) sleep(600);
    }
    MPI_Reduce(&state[1], &total, 1, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("%ld\n", total);
    return MPI_Finalize();
}
