/* Every rank looks at a file, and right after a message it must see what another has since done to it.
 * Each rank writes in turn, so the message comes from the same site, from the sequencer's and from a third. */

#include <assert.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static int rank, ranks;

/* The file's length and last byte, or -1. */
static long look(const char *path) {
    struct stat found;
    char last = 0;
    if (stat(path, &found)) return -1;
    int file = open(path, O_RDONLY);
    assert(file >= 0 && pread(file, &last, 1, found.st_size - 1) == 1 && close(file) == 0);
    return 256 * found.st_size + last;
}

static void put(const char *path, int offset, char byte) {
    int file = open(path, O_WRONLY | O_CREAT, 0644);
    assert(pwrite(file, &byte, 1, offset) == 1 && close(file) == 0);
}

#define STEP(change, here, there)                                        \
    if (rank == writer) change;                                          \
    for (int to = 0; to < ranks; to++)                                   \
        if (rank == writer && to != rank) MPI_Send(0, 0, MPI_INT, to, 0, MPI_COMM_WORLD); \
    if (rank != writer) MPI_Recv(0, 0, MPI_INT, writer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); \
    assert(look("here/file") == (here) && look("there/file") == (there)); \
    MPI_Barrier(MPI_COMM_WORLD)

int main(void) {
    MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    for (int writer = 0; writer < ranks; writer++) {
        STEP(mkdir("here", 0755), -1, -1);
        STEP(put("here/file", 0, 1), 257, -1);
        STEP(put("here/file", 0, 2), 258, -1);
        STEP(put("here/file", 1, 3), 515, -1);
        STEP(assert(truncate("here/file", 1) == 0), 258, -1);
        STEP((put("new", 0, 4), rename("new", "here/file")), 260, -1);
        STEP(rename("here", "there"), -1, 260);
        STEP((unlink("there/file"), rmdir("there")), -1, -1);
    }
    return MPI_Finalize();
}
