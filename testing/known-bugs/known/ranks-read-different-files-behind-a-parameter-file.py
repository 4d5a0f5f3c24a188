#!/usr/bin/env python3
"""An MPI program's parameter file names a model outside the working folder, and one site has an older one there.
CONTROL=1: that site's own copy has the same bytes. Needs mpicc."""
from lib import *
SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) { int rank, mine, sum; char path[999]; MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  fscanf(fopen(argv[1], "r"), "model=%s", path); fscanf(fopen(path, "r"), "%d", &mine);
  MPI_Allreduce(&mine, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD); if (!rank) printf("sum %d\n", sum); MPI_Finalize(); }"""
def case():
    with Lab() as L:
        model = write(L.apps / "models/velocity", "100\n"); L.own_copy("c", model.parent, {"velocity": "100\n" if CONTROL else "1\n"})
        L.compile("a", "solver", SOURCE); write(L.dir("a") / "run.par", f"model={model}\n")
        r = L.sh("a", "gridspan mpirun -n 6 ./solver run.par", t=100)
        need(r.returncode != 137, "the job did not end"); need(r.returncode == 0 or not CONTROL, r.said)
        if r.returncode == 0 and r.stdout != "sum 600\n": defect(f"exit 0 and {r.stdout.strip()!r}, where the user's model gives 'sum 600'")
main(case)
