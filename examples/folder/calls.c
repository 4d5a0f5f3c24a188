/* calls CASE COUNT: times small calls on files in the working folder, and checks what they did.
 *
 * names    as mdtest: each rank creates COUNT empty files in one shared folder, stats them and removes them.
 *          Prints the calls a second of all ranks together, for each of the three.
 * rows     each rank writes COUNT cells of 8 bytes to a file of its own through MPI-IO, 128 bytes apart.
 * columns  the same in one file, where the ranks' cells alternate, as HDF5 writes columns of an array.
 *          Both print the microseconds a write.
 * stream   as IOR: each rank writes COUNT MiB to a file of its own, and reads them. Prints the MiB a second of each.
 * none     only starts and ends. */

#include <assert.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define IS(name) (strcmp(arguments[1], name) == 0)
#define WORLD MPI_COMM_WORLD

static int rank, ranks;
static char path[64];

/* The seconds since the last call. */
static double lap(void) {
    static double last;
    MPI_Barrier(WORLD);
    double before = last;
    return (last = MPI_Wtime()) - before;
}

static void report(double figure) {
    if (rank == 0) printf("%.6g ", figure);
}

static void names(int count) {
    struct stat found;
    if (rank == 0) mkdir("names", 0755), mkdir("names/tree", 0755);
    lap();
    for (int phase = 0; phase < 3; phase++) {
        for (int i = 0; i < count; i++) {
            snprintf(path, sizeof path, "names/tree/file.%d.%d", rank, i);
            if (phase == 0) assert(close(open(path, O_CREAT | O_WRONLY, 0644)) == 0);
            if (phase == 1) assert(stat(path, &found) == 0 && found.st_size == 0);
            if (phase == 2) assert(unlink(path) == 0);
        }
        report(ranks * count / lap());
    }
    if (rank == 0) assert(rmdir("names/tree") == 0 && rmdir("names") == 0);
}

static void cells(int count, int is_shared) {
    MPI_File file;
    snprintf(path, sizeof path, "cells.%d", is_shared ? 0 : rank);
    MPI_File_open(is_shared ? WORLD : MPI_COMM_SELF, path, MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
    lap();
    for (long i = 0; i < count; i++)
        MPI_File_write_at(file, 128 * i + 8 * rank, &(long){i + rank}, 1, MPI_LONG, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    report(1e6 * lap() / count);
    int next = (rank + 1) % ranks;
    snprintf(path, sizeof path, "cells.%d", is_shared ? 0 : next);
    long(*rows)[16] = calloc(count, 128);
    assert(ranks <= 16 && read(open(path, O_RDONLY), rows, 128 * count) > 0);
    for (long i = 0; i < count; i++) assert(rows[i][next] == i + next);
    lap(), unlink(path);
}

static void stream(int count) {
    static char block[1 << 20];
    snprintf(path, sizeof path, "stream.%d", rank);
    lap();
    for (int reads = 0; reads < 2; reads++) {
        int file = open(path, reads ? O_RDONLY : O_CREAT | O_WRONLY, 0644);
        for (int i = 0; i < count; i++) {
            block[0] = reads ? ~i : i;
            assert((reads ? read(file, block, sizeof block) : write(file, block, sizeof block)) == sizeof block);
            assert(block[0] == (char)i);
        }
        assert(close(file) == 0), report(ranks * count / lap());
    }
    unlink(path);
}

int main(int count, char **arguments) {
    assert(count == 3);
    MPI_Init(NULL, NULL), MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &ranks);
    if (IS("names")) names(atoi(arguments[2]));
    if (IS("rows") || IS("columns")) cells(atoi(arguments[2]), IS("columns"));
    if (IS("stream")) stream(atoi(arguments[2]));
    if (rank == 0) printf("\n");
    return MPI_Finalize();
}
