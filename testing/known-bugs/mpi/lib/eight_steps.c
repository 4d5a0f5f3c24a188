/* Solvers of eight steps, whose sixth is long at the first start. Rank 0 prints the sum of all ranks' states. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int main(int count, char **words) {
  int rank, again = atoi(getenv("GRIDSPAN_RESTARTS")), fd;
  long step = 0, sum = 0, total; char name[40] = "state.dat";
  MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int is_idle = !strcmp(words[1], "idle"), is_emptied = !strcmp(words[1], "emptied");
  if (is_idle) sprintf(name, "state%d.dat", rank);
  long state[2] = {0, 0}, at = is_idle ? 0 : rank * sizeof state;
  if ((fd = open(name, O_RDONLY)) >= 0) pread(fd, state, sizeof state, at), close(fd);
  step = state[0], sum = state[1];
  MPI_Bcast(&step, 1, MPI_LONG, 0, MPI_COMM_WORLD);
  while (step++ < 8) {
    usleep(300000);
    int has_work = !(is_idle && rank == 1 && step == 1);
    if (has_work) sum += step;
    if (is_emptied && !rank) close(open(name, O_WRONLY | O_CREAT | O_TRUNC, 0666));
    if (step == 6 && !again && !rank) fprintf(stderr, "long step\n"), sleep(8);
    if (is_emptied) MPI_Barrier(MPI_COMM_WORLD);
    else if (!rank) MPI_Send(0, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    else MPI_Recv(0, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    state[0] = step, state[1] = sum, fd = open(name, O_RDWR | O_CREAT, 0666);
    if (has_work) pwrite(fd, state, sizeof state, at);
    close(fd);
    if (is_emptied) MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_Reduce(&sum, &total, 1, MPI_LONG, MPI_SUM, 0, MPI_COMM_WORLD);
  if (!rank) printf("%ld\n", total);
  MPI_Finalize();
}
