/* Every rank greets, and then prints a row with the time in each of six steps. Rank 0
 * writes the restart file after the third and the fifth, and the first start stops after the sixth. */
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(int count, char **words) {
  int rank;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int step = access("restart", F_OK) ? 0 : 3, is_first = step == 0;
  printf("rank %d starts\n", rank);
  while (step++ < 6) {
    printf("rank %d step %d at %ld.0 s\n", rank, step, (long)time(NULL));
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && (step == 3 || step == 5)) fclose(fopen("restart", "w"));
    MPI_Barrier(MPI_COMM_WORLD);
    while (is_first && step == 6) pause();
  }
  MPI_Finalize();
}
