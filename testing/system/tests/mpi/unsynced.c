/* Ranks write to files that they neither close nor sync. The argument says what happens then. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static int rank;

static char *map(const char *name, int bytes) {
    int file = open(name, O_RDWR | O_CREAT, 0666);
    if (ftruncate(file, bytes)) exit(9);
    char *mapped = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
    return mapped;
}

/* Any close writes the pages back, so each program gets a file of its own. */
static void copy(void) {
    memset(map("for-cp", 1 << 20), 'x', 1 << 20);
    memset(map("for-tar", 1 << 20), 'x', 1 << 20);
    if (system("cp for-cp copy && tar -cSf archive for-tar")) exit(9);
}

/* Stores that lie apart are slow to write back. */
static void fail(void) {
    char *cells = rank == 1 ? map("cells", 64000000) : NULL;
    for (int at = 0; cells && at < 64000000; at += 640) cells[at] = 'x';
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) exit(3);
    pause();
}

/* Five million cells, of which one byte each changes. `step` is 1, or the number of ranks. */
static void label(long first, long end, int step) {
    int *cells = (int *)map("cells", 20000000);
    /* A rank that has read every page knows nothing of what the other stores there later. */
    for (long at = 0; at < 5000000; at += 1024)
        if (cells[at]) exit(9);
    MPI_Barrier(MPI_COMM_WORLD);
    for (long at = first; at < end; at += step) cells[at] = 'x' + rank;
    MPI_Barrier(MPI_COMM_WORLD);
}

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!strcmp(arguments[1], "copy")) copy();
    if (!strcmp(arguments[1], "fail")) fail();
    if (!strcmp(arguments[1], "interleave")) label(rank, 5000000, 2);
    if (!strcmp(arguments[1], "halves")) {
        label(rank * 2500000, (rank + 1) * 2500000, 1);
        if (rank == 0) exit(3);
        pause();
    }
    return MPI_Finalize();
}
