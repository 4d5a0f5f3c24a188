/* What the solvers of one_restart.sh share. */
#include <fcntl.h>
#include <mpi.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static int rank, ranks;

static void begin(void) {
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
}

static void meet(void) { MPI_Barrier(MPI_COMM_WORLD); }

/* Good until the next call. */
static char *named(const char *form, int number) {
    static char name[64];
    sprintf(name, form, number);
    return name;
}

static void put(const char *name, const char *mode, long number) {
    FILE *file = fopen(name, mode);
    fprintf(file, "%ld\n", number);
    fclose(file);
}

/* The number in this row of a file, or 0. */
static long get(const char *name, int row) {
    long number = 0;
    FILE *file = fopen(name, "r");
    while (file && row-- >= 0) if (fscanf(file, "%ld", &number) != 1) number = 0;
    if (file) fclose(file);
    return number;
}

/* Only the first start waits here. */
static void long_step(void) {
    if (atoi(getenv("GRIDSPAN_RESTARTS"))) return;
    if (rank == 0) fputs("long step\n", stderr);
    sleep(20);
}
