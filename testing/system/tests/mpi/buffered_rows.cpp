// Every rank prints a row at each of two steps, and rank 0 adds one to a table. Nothing is flushed.
// The first start stops once it has begun the restart file that follows step 1's.
#include <mpi.h>
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <iostream>

int main() {
    int rank, step = 0;
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    std::ios::sync_with_stdio(false);
    std::ifstream("restart") >> step;
    FILE *table = rank == 0 ? fopen("table", "a") : nullptr;
    std::cout << "rank " << rank << " step " << ++step << "\n";
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        fprintf(table, "%d\n", step);
        std::ofstream("restart") << step;
        if (step == 1) std::ofstream("restart") << step;
    }
    if (step == 1) sleep(600);
    return MPI_Finalize();
}
