/* All ranks write one file twice with MPI-IO, in rank 0's $GRIDSPAN_CHECKPOINT. The first start then stops. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int count, char **words) {
  int rank;
  char folder[4000], name[4096];
  MPI_File file;
  MPI_Init(&count, &words);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (!atoi(getenv("GRIDSPAN_RESTARTS"))) {
    snprintf(folder, sizeof folder, "%s/restart", getenv("GRIDSPAN_CHECKPOINT"));
    snprintf(name, sizeof name, "%s/all.bin", folder);
    mkdir(folder, 0777);
    MPI_Bcast(name, sizeof name, MPI_CHAR, 0, MPI_COMM_WORLD);
    for (int step = 1; step <= 2; step++) {
      if (MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file)) return 8;
      MPI_File_write_at(file, rank * sizeof step, &step, 1, MPI_INT, MPI_STATUS_IGNORE);
      MPI_File_close(&file);
    }
    for (;;) pause();
  }
  MPI_Finalize();
}
