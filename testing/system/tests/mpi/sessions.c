/* Begins with a session, and adds numbers whose sum depends on their order. With an argument it then calls MPI_Init too. */
#include <mpi.h>
#include <stdio.h>

int main(int count, char **words) {
  MPI_Session session;
  MPI_Group group;
  MPI_Comm all;
  int rank, is_initialized;
  double mine[3] = {1, 1, 1}, sum[3];
  MPI_Session_init(MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &session);
  MPI_Initialized(&is_initialized);
  if (is_initialized) return 1;
  if (count > 1) MPI_Init(&count, &words);
  MPI_Group_from_session_pset(session, "mpi://WORLD", &group);
  MPI_Comm_create_from_group(group, "solver", MPI_INFO_NULL, MPI_ERRORS_ARE_FATAL, &all);
  MPI_Comm_rank(all, &rank);
  mine[rank] = 1e16;
  MPI_Reduce(mine, sum, 3, MPI_DOUBLE, MPI_SUM, 1, all);
  if (rank == 1) printf("%g %g %g\n", sum[0] - 1e16, sum[1] - 1e16, sum[2] - 1e16);
  MPI_Group_free(&group), MPI_Comm_free(&all);
  return MPI_Session_finalize(&session) || (count > 1 && MPI_Finalize());
}
