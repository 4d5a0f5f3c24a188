/* Each rank adds up the steps at which it has work, and keeps that in a file of its own, which it opens as Fortran does.
   With "header", rank 0 alone first reads the step from its file. With "idle", rank 1 has no work at step 4, and so
   leaves its file as it is. A barrier follows every checkpoint. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int rank; MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char name[99]; snprintf(name, sizeof name, "state%d.dat", rank);
  long state[2] = {0, 0}, step = 0, total;
  int fd = rank ? -1 : open(name, strstr(argv[1], "header") ? O_RDWR : O_RDONLY);
  if (fd >= 0 && (read(fd, &step, sizeof step) < 0 || close(fd))) return 3;
  if ((fd = open(name, O_RDWR)) >= 0 && (read(fd, state, sizeof state) < 0 || close(fd))) return 4;
  MPI_Bcast(&step, 1, MPI_LONG, 0, MPI_COMM_WORLD);
  while (step < 40) {
    step++; usleep(250000);
    fd = open(name, O_RDWR | O_CREAT, 0666);
    if (!(strstr(argv[1], "idle") && rank == 1 && step == 4)) {
      state[0] = step; state[1] += step;
      if (write(fd, state, sizeof state) != sizeof state) return 5;
    }
    close(fd);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Reduce(&state[1], &total, 1, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
  if (!rank) printf("%ld\n", total);
  MPI_Finalize();
}
