/* Mixes every rank's state at each step, and takes a checkpoint after it, in one of three ways:
 *
 *   steps call|each|on STEPS GATE
 *
 * Half way it waits until the file GATE exists, and again at the end until GATE2 does, if there is
 * a fourth argument. Each rank leaves its last state in the working directory. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int gridspan_checkpoint(void) __attribute__((weak));

static FILE *open_in(const char *folder, const char *name, int number, const char *mode) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s%d", folder, name, number);
  return fopen(path, mode);
}

/* Two megabytes that are the same at every checkpoint, and do not compress. */
static void write_table(const char *folder, int rank) {
  FILE *file = open_in(folder, "table", rank, "w");
  srand(rank + 1);
  for (int i = 0; i < 2 << 20; i++) fputc(rand(), file);
  fclose(file);
}

int main(int count, char **words) {
  int rank, step = 0;
  unsigned long sum = 1, own;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  const char *folder = getenv("GRIDSPAN_CHECKPOINT");
  int steps = atoi(words[2]), for_all = !strcmp(words[1], "on");
  /* A restart file is saved once the next is begun. */
  int half_way = steps / 2 + !!strcmp(words[1], "call");
  FILE *file = open_in(folder, "state", for_all ? 0 : rank, "r");
  if (file && (fscanf(file, "%d %lu", &step, &sum) != 2 || fclose(file))) return 9;
  if (!file && getenv("TABLE")) write_table(folder, rank);
  printf("start %s rank %d step %d\n", getenv("GRIDSPAN_RESTARTS"), rank, step);
  while (step < steps) {
    while (step == half_way && rank == 0 && access(words[3], F_OK)) usleep(20000);
    own = sum * (rank + 3) + ++step;
    MPI_Allreduce(&own, &sum, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
    if (for_all && rank != 0) continue;
    file = open_in(folder, "state", rank, "w");
    fprintf(file, "%d %lu\n", step, sum);
    fclose(file);
    if (strcmp(words[1], "call")) continue;
    gridspan_checkpoint();
    /* What is written after the call must not be in the checkpoint. */
    fclose(open_in(folder, "state", rank, "w"));
  }
  while (count > 4 && access(words[4], F_OK)) usleep(20000);
  file = open_in(".", "rank", rank, "w");
  fprintf(file, "%lu\n", sum);
  fclose(file);
  MPI_Finalize();
}
