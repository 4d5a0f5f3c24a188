/* Each rank adds up what all ranks hold at each step, and keeps its state in a file of its own.
   argv[1] says how the file is written, and argv[2] where. A barrier follows every checkpoint. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int argc, char **argv) {
  int rank; MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char *how = argv[1], folder[4000], name[4096];
  snprintf(folder, sizeof folder, "%s/restart", strcmp(argv[2], "own") ? "." : getenv("GRIDSPAN_CHECKPOINT"));
  mkdir(folder, 0777); snprintf(name, sizeof name, "%s/state%d.dat", folder, rank);
  long state[2] = {0, 0}, saved[2] = {-1, -1}, total; /* rank 0's step, and this rank's sum */
  int fd = open(name, O_RDONLY);
  if (fd >= 0) { if (read(fd, state, sizeof state) != sizeof state) return 3; close(fd); memcpy(saved, state, sizeof state); }
  long step = state[0]; MPI_Bcast(&step, 1, MPI_LONG, 0, MPI_COMM_WORLD);
  while (step < 30) {
    step++; usleep(250000);
    if (rank == 0) state[0] = step;
    if (rank == 0 || step % 3 != 2) state[1] += step; /* the others have no work in every third step */
    if (!strcmp(how, "summary") && rank == 0) { FILE *f = fopen("energy.dat", "w"); fprintf(f, "%ld\n", state[1]); fclose(f); }
    fd = open(name, O_RDWR | O_CREAT, 0666);
    if (!strcmp(how, "mapped")) {
      if (saved[0] < 0 && ftruncate(fd, sizeof state)) return 4;
      volatile long *cells = mmap(0, sizeof state, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
      cells[0] = cells[0] * 0 + state[0]; cells[1] = state[1]; munmap((void *)cells, sizeof state);
    } else if (strcmp(how, "changed") || memcmp(saved, state, sizeof state))
      if (pwrite(fd, state, sizeof state, 0) != sizeof state) return 5;
    close(fd); memcpy(saved, state, sizeof state);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Reduce(&state[1], &total, 1, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
  if (!rank) printf("%ld\n", total);
  MPI_Finalize();
}
