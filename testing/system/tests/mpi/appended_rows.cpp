// Rank 0 prints a row while rank 1 is in the middle of one.
#include <mpi.h>

#include <iostream>

int main() {
    int rank;
    MPI_Init(nullptr, nullptr);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int row = 0; row < 10; row++) {
        if (rank == 1) std::cout << "begun ";
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) std::cout << "whole" << std::endl;
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) std::cout << "and ended" << std::endl;
    }
    return MPI_Finalize();
}
