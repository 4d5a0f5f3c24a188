/* What Gridspan adds to the calls that it passes to the vendor. Run it within one site.
 *
 * Each call is made in alternating bursts, through Gridspan and straight into the MPI library, so
 * that both see the same machine. It prints the median burst of each. */

#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#ifdef OPEN_MPI
#define LIBRARY "libmpi.so.40"
#else
#define LIBRARY "libmpich.so.12"
#endif

enum { BURSTS = 201, MOST_BYTES = 1 << 20 };

struct calls {
    typeof(&MPI_Barrier) barrier;
    typeof(&MPI_Bcast) broadcast;
    typeof(&MPI_Allreduce) allreduce;
};

static const struct {
    const char *name;
    int bytes, repeats;
} CASES[] = {{"Barrier", 0, 100}, {"Bcast", 8, 100},     {"Bcast", MOST_BYTES, 4},
             {"Allreduce", 8, 100}, {"Allreduce", MOST_BYTES, 4}};

static double burst(struct calls calls, int which) {
    static long from[MOST_BYTES / 8], to[MOST_BYTES / 8];
    int words = CASES[which].bytes / 8;
    double start = MPI_Wtime();
    for (int done = 0; done < CASES[which].repeats; done++)
        if (CASES[which].name[0] == 'A')
            calls.allreduce(from, to, words, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
        else if (words > 0)
            calls.broadcast(to, words, MPI_LONG, 0, MPI_COMM_WORLD);
        else
            calls.barrier(MPI_COMM_WORLD);
    calls.barrier(MPI_COMM_WORLD);
    return (MPI_Wtime() - start) / CASES[which].repeats;
}

static int ascending(const void *one, const void *other) {
    return (*(double *)one > *(double *)other) - (*(double *)one < *(double *)other);
}

int main(void) {
    int rank;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    void *library = dlopen(LIBRARY, RTLD_NOW);
    struct calls sides[2] = {
        {MPI_Barrier, MPI_Bcast, MPI_Allreduce},
        {dlsym(library, "PMPI_Barrier"), dlsym(library, "PMPI_Bcast"), dlsym(library, "PMPI_Allreduce")},
    };
    for (size_t which = 0; which < sizeof CASES / sizeof *CASES; which++) {
        double seconds[2][BURSTS];
        for (int turn = 0; turn < 2 * BURSTS; turn++)
            seconds[turn % 2][turn / 2] = burst(sides[turn % 2], which);
        for (int side = 0; side < 2; side++)
            qsort(seconds[side], BURSTS, sizeof(double), ascending);
        double through = seconds[0][BURSTS / 2], straight = seconds[1][BURSTS / 2];
        if (rank == 0)
            printf("%s of %d bytes: %.1f us through Gridspan, %.1f us straight, ratio %.3f\n",
                   CASES[which].name, CASES[which].bytes, through * 1e6, straight * 1e6, through / straight);
    }
    MPI_Finalize();
}
