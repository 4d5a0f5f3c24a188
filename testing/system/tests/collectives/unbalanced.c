/* unbalanced WHAT: makes each kind of call that only the vendor runs. In that one, rank 1 is short. */

#include <mpi.h>
#include <string.h>
#if MPI_VERSION < 4
#include <mpi-ext.h>
#define MPI_Neighbor_allgather_init MPIX_Neighbor_allgather_init
#endif

int main(int count, char **arguments) {
    int rank, size, ones[64] = {0}, got[64], twos[] = {2, 2, 2}, places[] = {0, 2, 4};
    MPI_Comm world = MPI_COMM_WORLD, ring, line, graph, half, across;
    MPI_Request request;
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(world, &rank);
    MPI_Comm_size(world, &size);
#define IS_ODD(what) (rank == 1 && strcmp(arguments[1], what) == 0)
    int before = (rank + size - 1) % size, after = (rank + 1) % size;
    MPI_Dist_graph_create_adjacent(world, 1, &before, ones, 1, &after, ones, MPI_INFO_NULL, 0, &ring);
    MPI_Neighbor_allgather(ones, 2 - IS_ODD("ring"), MPI_INT, got, 2, MPI_INT, ring);
    MPI_Neighbor_allgather_init(ones, 2 - IS_ODD("persistent"), MPI_INT, got, 2, MPI_INT, ring, MPI_INFO_NULL, &request);
    MPI_Start(&request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Request_free(&request);
    /* What the ends would send to nobody counts for nothing. */
    MPI_Cart_create(world, 1, &size, (int[]){0}, 0, &line);
    int sent[] = {rank == 0 ? 7 : 2 - IS_ODD("line"), 2};
    MPI_Ineighbor_alltoallv(ones, sent, places, MPI_INT, got, twos, places, MPI_INT, line, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Graph_create(world, 3, (int[]){2, 3, 4}, (int[]){1, 2, 0, 0}, 0, &graph);
    MPI_Neighbor_alltoall(ones, 2, MPI_INT, got, 2, MPI_INT, graph);

    MPI_Comm_split(world, rank == 0, 0, &half);
    MPI_Intercomm_create(half, 0, world, rank == 0, 0, &across);
    int second = rank == 0 ? 0 : rank == 1 ? MPI_ROOT : MPI_PROC_NULL, first = rank == 0 ? MPI_ROOT : 0;
    MPI_Bcast(ones, 2 - IS_ODD("groups"), MPI_INT, second, across);
    MPI_Bcast(ones, 2, MPI_INT, first, across);
    MPI_Gather(ones, 2, MPI_INT, got, 2, MPI_INT, first, across);
    MPI_Scatterv(ones, twos, places, MPI_INT, got, 2, MPI_INT, first, across);
    MPI_Reduce(ones, got, 2, MPI_INT, MPI_SUM, first, across);
    MPI_Allgather(ones, rank == 0 ? 3 : 2, MPI_INT, got, rank == 0 ? 2 : 3, MPI_INT, across);
    MPI_Alltoall(ones, 2, MPI_INT, got, 2, MPI_INT, across);
    MPI_Allreduce(ones, got, 2, MPI_INT, MPI_SUM, across);

    if (IS_ODD("blocking")) {
        MPI_Ibarrier(world, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    } else {
        MPI_Barrier(world);
    }
    MPI_Finalize();
}
