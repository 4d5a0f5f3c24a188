/* Rank 0 calls for a checkpoint while its long message, which rank 1 awaits, has not left yet. */
#include <mpi.h>

int gridspan_checkpoint(void) __attribute__((weak));

static char message[4 << 20];

int main(void) {
  int rank;
  MPI_Request request = MPI_REQUEST_NULL;
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) MPI_Isend(message, sizeof message, MPI_CHAR, 1, 0, MPI_COMM_WORLD, &request);
  else MPI_Recv(message, sizeof message, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  gridspan_checkpoint();
  MPI_Wait(&request, MPI_STATUS_IGNORE);
  /* Rank 1 is finalizing, and never comes. */
  if (rank == 0) gridspan_checkpoint();
  return MPI_Finalize();
}
