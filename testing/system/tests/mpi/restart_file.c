/* Three ranks take nine steps. Every third begins with a restart file, which is written in one of
 * several ways. In each step every rank then flushes a row to its table, makes a frame and prints.
 *
 *   restart_file WAY [killed]
 *
 * The first start is `killed` just before the second restart file is begun, or else stops a step later. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { RANKS = 3, STEPS = 9, EVERY = 3 };

static int rank;
static char *way, name[32];

static int is(const char *other) { return !strcmp(way, other); }

static void meet(void) { MPI_Barrier(MPI_COMM_WORLD); }

static char *name_at(int step) {
  sprintf(name, "restart.%d", is("numbered") ? step : is("each") ? rank : 0);
  return name;
}

/* The file has one byte for each rank. */
static void put(const char *path, int flags, int first, int count, char step) {
  char bytes[RANKS] = {step, step, step};
  int file = open(path, O_WRONLY | O_CREAT | flags, 0644);
  if (pwrite(file, bytes, count, first) != count || close(file)) exit(8);
}

static void save(char step) {
  MPI_File file;
  name_at(step);
  if (is("each")) put(name, O_TRUNC, 0, RANKS, step);
  if (is("overwritten")) put(name, 0, rank, 1, step);
  if (is("renamed") && rank == 0) put("draft", O_TRUNC, 0, RANKS, step), rename("draft", name);
  if (is("numbered") && rank == 0) put(name, 0, 0, RANKS, step), unlink(name_at(step - EVERY));
  if (is("turns") && rank == 0) put(name, O_TRUNC, 0, 0, step);
  for (int turn = 0; is("turns") && turn < RANKS; turn++) {
    meet();
    if (rank == turn) put(name, O_APPEND, 0, 1, step);
    meet();
  }
  if (is("header") && rank == 0) put(name, O_TRUNC, 0, 1, step);
  if (is("header") && (meet(), rank > 0)) put(name, 0, rank, 1, step);
  if (!is("mpi-io") && !is("mpi-io-over")) return;
  /* As parallel HDF5 does, to see whether the file is open already. */
  if (!MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDWR, MPI_INFO_NULL, &file)) MPI_File_close(&file);
  if (MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file)) exit(8);
  if (is("mpi-io")) MPI_File_set_size(file, 0), meet();
  MPI_File_write_at(file, rank, &step, 1, MPI_CHAR, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
}

int main(int count, char **words) {
  char step = 0, path[32];
  way = words[1];
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int last = STEPS, file; last > 0 && !step; last -= EVERY)
    if ((file = open(name_at(last), O_RDONLY)) >= 0 && (pread(file, &step, 1, rank) != 1 || close(file))) return 9;
  int is_first = step == 0;
  if (!is_first && step != EVERY) return 9;
  sprintf(path, "table.%d", rank);
  FILE *table = fopen(path, "a");
  while (step++ < STEPS) {
    meet();
    if (is_first && step == 2 * EVERY && count > 2) meet(), raise(SIGKILL);
    if (step % EVERY == 0) save(step);
    meet();
    fprintf(table, "%d\n", step), fflush(table);
    sprintf(path, "frame.%d.%d", step, rank);
    put(path, O_TRUNC, 0, 1, step);
    printf("rank %d step %d\n", rank, step), fflush(stdout);
    while (is_first && step == 2 * EVERY + 1) pause();
  }
  MPI_Finalize();
}
