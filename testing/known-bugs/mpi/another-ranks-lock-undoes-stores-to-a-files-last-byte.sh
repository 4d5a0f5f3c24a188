#!/bin/bash
# A rank sizes files of its own, maps them, and adds to each cell 200 times. Another rank of its node only locks a ledger.
# A lock tells Linux the length of every file that has grown, by storing the last byte, as read earlier, in its cache.
# That undoes what has been stored to it since.
# CONTROL=1: nobody locks.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/stack.c" <<'S'
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>
enum { CELLS = 1024, IMAGES = 10 };
int main(int argc, char **argv) {
    int rank, is_over = 0, files[IMAGES], ledger = open("ledger", O_RDONLY);
    char name[32];
    MPI_Request end;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int line = 0; rank == 0 && line < 100; line++) {
        volatile unsigned char *cells[IMAGES];
        for (int image = 0; image < IMAGES; image++) {
            sprintf(name, "image.%d.%d", line, image);
            files[image] = open(name, O_RDWR | O_CREAT, 0644);
        }
        for (int image = 0; image < IMAGES; image++) {
            if (ftruncate(files[image], CELLS)) return 1;
            cells[image] = mmap(NULL, CELLS, PROT_READ | PROT_WRITE, MAP_SHARED, files[image], 0);
        }
        for (int shot = 0; shot < 200; shot++) {
            for (int i = 0; i < IMAGES * CELLS; i++) cells[i % IMAGES][i / IMAGES]++;
            usleep(20);
        }
        for (int image = 0; image < IMAGES; image++)
            if (munmap((void *)cells[image], CELLS) || fsync(files[image]) || close(files[image])) return 1;
    }
    MPI_Ibarrier(MPI_COMM_WORLD, &end);
    while (!is_over) {
        if (rank == 1 && *argv[1] != '1') flock(ledger, LOCK_SH), flock(ledger, LOCK_UN);
        usleep(1000), MPI_Test(&end, &is_over, MPI_STATUS_IGNORE);
    }
    return MPI_Finalize();
}
S
mpicc.openmpi -o stack "$TOP/stack.c" && seq 200 >ledger || broken "no compiler"
wrong() { cat image.* | tr -d '\310' | wc -c; }
$STOCK -n 4 ./stack "${CONTROL:-0}" </dev/null && [ "$(wrong)" = 0 ] && rm image.* || broken "the stock launcher failed"
user "gridspan mpirun -n 4 -N 2 --sites a ./stack ${CONTROL:-0}" || broken "the job failed"
[ "$(wrong)" = 0 ] && holds
defect "exit 0, and $(wrong) cells of the 1000 images are not 200, of which $(tail -qc1 image.* | tr -d '\310' | wc -c) are an image's last"
