#!/usr/bin/env python3
"""Two ranks disagree on a collective. By default they are at one site, and each takes itself for the root of MPI_Bcast.
VARIANT=kind: at one site, MPI_Bcast against MPI_Allreduce. VARIANT=communicators: at two sites, barriers on two communicators in opposite orders.
CONTROL=1: the default, but at two sites, which fails at once. Needs mpicc."""
from lib import *
SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) { int rank, x, y; MPI_Comm c[2]; MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank); x = 10 + rank;
  if (*argv[1] == 'r') MPI_Bcast(&x, 1, MPI_INT, rank, MPI_COMM_WORLD);
  else if (*argv[1] == 'c') MPI_Comm_dup(MPI_COMM_WORLD, c), MPI_Comm_dup(MPI_COMM_WORLD, c + 1), MPI_Barrier(c[rank]), MPI_Barrier(c[!rank]);
  else if (!rank) MPI_Bcast(&x, 1, MPI_INT, 1, MPI_COMM_WORLD);
  else MPI_Allreduce(&x, &y, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
  printf("rank %d has %d\n", rank, x); MPI_Finalize(); }"""
def case():
    with Lab() as L:
        variant = "root" if CONTROL else os.environ.get("VARIANT", "root"); L.compile("a", "solver", SOURCE)
        r = L.sh("a", f"gridspan mpirun --id j -n 2 {'--map-by round-robin' if CONTROL or variant == 'communicators' else '--sites a'} ./solver {variant}", t=60)
        if r.returncode == 137: defect("the job hangs for 60 s, and status says: " + last(L.sh("a", "gridspan status j").said, 200))
        if r.returncode == 0: defect(f"exit 0 after a broadcast: {last(r.stdout)}")
main(case)
