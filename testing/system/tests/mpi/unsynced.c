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

int main(int count, char **arguments) {
    MPI_Init(&count, &arguments);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (!strcmp(arguments[1], "copy")) copy();
    if (!strcmp(arguments[1], "fail")) fail();
    return MPI_Finalize();
}
