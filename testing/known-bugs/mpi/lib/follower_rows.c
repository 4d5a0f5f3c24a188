/* Solvers whose rank 0 writes the restart file in step 3. At the first start, step 4 (or 5 for tasks) is long, so that a fault falls into it. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **words) {
  int rank, size, step = 0, again = atoi(getenv("GRIDSPAN_RESTARTS"));
  const char *how = words[1];
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  FILE *file = fopen("restart.txt", "r");
  if (file && (fscanf(file, "%d", &step) != 1 || fclose(file))) return 9;
  if (!strcmp(how, "many") && rank && !step)
    for (int row = 0; row < 530000; row++) printf("cell %d\n", row);
  while (step++ < 6) {
    if (!strcmp(how, "ruled") && rank) printf("rank %d begins step %d\n-----\n", rank, step);
    int is_tasks = !strcmp(how, "tasks");
    if (step == 4 + is_tasks && !again) fprintf(stderr, "long step\n"), sleep(12);
    if (is_tasks && !rank) { /* Six tasks a step, each for whoever asks first. */
      for (int sent = 0, task; sent < 6 + size - 1; sent++) {
        MPI_Status from;
        MPI_Recv(0, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &from);
        task = sent < 6 ? step * 10 + sent : 0;
        MPI_Send(&task, 1, MPI_INT, from.MPI_SOURCE, 0, MPI_COMM_WORLD);
      }
    } else if (is_tasks) {
      if (rank == 1 + !!again) usleep(100000); /* Another worker is the quicker one after the restart. */
      for (int task, first = 1;; first = 0) {
        MPI_Sendrecv(0, 0, MPI_INT, 0, 0, &task, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (!task) break;
        usleep(task % 10 == 0 && again ? 400000 : 200000);
        printf("task %d gives %d\n", task, task * task);
      }
    }
    if (!strcmp(how, "event") && rank) {
      printf("rank %d begins step %d\n", rank, step);
      if (step == 3 || step == 5) printf("rank %d: negative density was clipped\n", rank);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (!strcmp(how, "ruled") && !rank) usleep(200000); /* The restart file takes a while. */
    if (rank == 0 && step == 3) file = fopen("restart.txt", "w"), fprintf(file, "%d\n", step), fclose(file);
    if (is_tasks || !strcmp(how, "event")) { MPI_Barrier(MPI_COMM_WORLD); continue; }
    if (!strcmp(how, "ruled")) continue;
    usleep(200000); /* Each rank works out its diagnostics. */
    if (!strcmp(how, "time")) printf("rank %d t=%.2f energy=%.4f\n", rank, step * 0.25, 1.0 / step);
    if (!strcmp(how, "step") || !strcmp(how, "many")) printf("rank %d step %d\n", rank, step);
  }
  MPI_Finalize();
}
