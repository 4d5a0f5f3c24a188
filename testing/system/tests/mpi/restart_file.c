/* Counts to 5 on every rank, and after each step writes the counts to one file with MPI-IO:
 *
 *   restart_file same|numbered|noted
 *
 * The file is `restart.all`, or `restart.STEP` if `numbered`. If `noted`, rank 0 also writes a
 * file of its own that matches. The first start stops half way through writing step 4. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { STEPS = 5, STOP = 4 };

int main(int count, char **words) {
  int rank, step, numbered = !strcmp(words[1], "numbered"), is_first = !atoi(getenv("GRIDSPAN_RESTARTS"));
  char name[32] = "restart.all";
  MPI_File file;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (step = numbered ? STEPS : 0; step > 0; step--)
    if (sprintf(name, "restart.%d", step), !access(name, F_OK)) break;
  MPI_Barrier(MPI_COMM_WORLD);
  if (!is_first) {
    step = 0;
    MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
    MPI_File_read_at(file, rank * sizeof step, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
    fprintf(stderr, "rank %d goes on from step %d\n", rank, step);
    if (step != STOP - 1) MPI_Abort(MPI_COMM_WORLD, 9);
  }
  while (step++ < STEPS) {
    if (numbered) sprintf(name, "restart.%d", step);
    if (!strcmp(words[1], "noted") && rank == 0 && step < STOP) fclose(fopen("restart.note", "w"));
    /* As parallel HDF5 does, to see whether the file is open already. */
    if (!MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_RDWR, MPI_INFO_NULL, &file)) MPI_File_close(&file);
    if (MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file)) return 8;
    if (is_first && step == STOP && rank == 1) {
      fprintf(stderr, "stopped\n");
      for (;;) pause();
    }
    MPI_File_write_at(file, rank * sizeof step, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
  }
  MPI_Finalize();
}
