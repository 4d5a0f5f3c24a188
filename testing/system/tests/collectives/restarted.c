/* restarted GATE: once that file exists, prints a hash of floating-point sums and scans in each form.
 * All are on a duplicate of the world that is made before any other call. */

#include "trial.h"

#include <unistd.h>

enum { CELLS = 200000, FEW = 100 };
static float terms[CELLS], sum[CELLS];

static uint64_t hash_of(int cells) {
    uint64_t hash = 0;
    for (int at = 0; at < cells; at++) {
        uint32_t bits;
        memcpy(&bits, &sum[at], sizeof bits);
        hash = mix(hash + bits);
    }
    return hash;
}

int main(int count, char **arguments) {
    int rank;
    MPI_Comm all;
    MPI_Request request;
    MPI_Init(NULL, NULL);
    MPI_Comm_dup(MPI_COMM_WORLD, &all);
    MPI_Comm_rank(all, &rank);
    if (rank == 0)
        fputs("waiting\n", stderr);
    while (access(arguments[1], F_OK))
        usleep(20000);
    for (int at = 0; at < CELLS; at++)
        terms[at] = (int32_t)mix(mix(rank) + at) / 1000.0f;
    for (int cells = FEW; cells <= CELLS; cells *= CELLS / FEW) {
        uint64_t hashes[4];
        MPI_Iallreduce(terms, sum, cells, MPI_FLOAT, MPI_SUM, all, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        hashes[0] = hash_of(cells);
        MPI_Allreduce(terms, sum, cells, MPI_FLOAT, MPI_SUM, all);
        hashes[1] = hash_of(cells);
        MPI_Iscan(terms, sum, cells, MPI_FLOAT, MPI_SUM, all, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        hashes[2] = hash_of(cells);
        MPI_Scan(terms, sum, cells, MPI_FLOAT, MPI_SUM, all);
        hashes[3] = hash_of(cells);
        if (hashes[0] != hashes[1] || hashes[2] != hashes[3])
            return fputs("a non-blocking call has other bits\n", stderr), 1;
        printf("%d %d %016lx %016lx\n", rank, cells, hashes[1], hashes[3]);
    }
    MPI_Finalize();
}
