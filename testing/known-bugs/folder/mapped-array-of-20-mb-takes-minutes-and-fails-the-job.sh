#!/bin/bash
# In a job on two nodes, a rank fills a mapped file with five million small integers. Only one byte in four differs from before.
# CONTROL=1: all four bytes differ.
. "$(dirname "$(readlink -f "$0")")/lib"
cat >solver.c <<'C'
#include <fcntl.h>
#include <mpi.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  int rank, cells = 5000000, label = *getenv("CONTROL") == '1' ? 0x07070707 : 7;
  MPI_Init(0, 0), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 1) {
    int file = open("labels.bin", O_RDWR | O_CREAT, 0666);
    if (ftruncate(file, 4 * cells)) return 3;
    int *labels = mmap(0, 4 * cells, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int cell = 0; cell < cells; cell++) labels[cell] = label;
    msync(labels, 4 * cells, MS_SYNC);
  }
  MPI_Finalize();
}
C
mpicc.openmpi -o solver solver.c || broken compiler
LIMIT=90 user "gridspan mpirun -n 2 --map-by round-robin ./solver" 2>"$TOP/err" || defect "no result in 90 s. $(tail -1 "$TOP/err")"
[ "$(tr -cd '\7' <labels.bin | wc -c)" -ge 5000000 ] && holds
defect "labels.bin is not whole"
