/* Mixes every rank's value at each of STEPS steps, prints it, and takes a checkpoint. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int gridspan_checkpoint(void) __attribute__((weak));

static void write_file(const char *path, const char *text) {
  FILE *file = fopen(path, "w");
  if (!file || fputs(text, file) < 0 || fclose(file)) exit(8);
}

int main(int count, char **words) {
  int rank, ranks, step = 0;
  unsigned long value = 1;
  char path[4096], text[64];
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  snprintf(path, sizeof path, "%s/state%d", getenv("GRIDSPAN_CHECKPOINT"), rank);
  FILE *file = fopen(path, "r");
  if (file && (fscanf(file, "%d %lu", &step, &value) != 2 || fclose(file))) return 9;
  printf("start %s %d\n", getenv("GRIDSPAN_RESTARTS"), step);
  while (step < atoi(words[1])) {
    unsigned long own = value * (rank + 3) + ++step, root = rank;
    MPI_Allreduce(&own, &value, 1, MPI_UNSIGNED_LONG, MPI_SUM, MPI_COMM_WORLD);
    MPI_Bcast(&root, 1, MPI_UNSIGNED_LONG, step % ranks, MPI_COMM_WORLD);
    value ^= root;
    snprintf(text, sizeof text, "%d %lu\n", step, value);
    printf("step %s", text);
    fflush(stdout);
    write_file(path, text);
    gridspan_checkpoint();
    usleep(100000);
  }
  snprintf(path, sizeof path, "%s/rank%d", getenv("GRIDSPAN_OUTPUT"), rank);
  snprintf(text, sizeof text, "%lu\n", value);
  write_file(path, text);
  MPI_Finalize();
}
