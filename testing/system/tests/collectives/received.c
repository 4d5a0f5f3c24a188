/* received CELLS: prints the most that any rank's TCP connections received in a reduce-scatter of so
 * many doubles a rank, in copies of the whole buffer. Other sites' bytes come another way. */

#include "trial.h"

#include <linux/tcp.h>
#include <netinet/in.h>

static double received_bytes(void) {
    double bytes = 0;
    for (int descriptor = 0; descriptor < 1024; descriptor++) {
        struct tcp_info info;
        if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info}) == 0)
            bytes += info.tcpi_bytes_received;
    }
    return bytes;
}

int main(int count, char **arguments) {
    int rank, size, cells = atoi(arguments[1]);
    MPI_Init(NULL, NULL);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    double *terms = calloc(cells * size, sizeof(double)), before = received_bytes();
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Reduce_scatter_block(MPI_IN_PLACE, terms, cells, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    double copies = (received_bytes() - before) / (cells * size * sizeof(double));
    MPI_Allreduce(MPI_IN_PLACE, &copies, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0)
        printf("%f\n", copies);
    MPI_Finalize();
}
