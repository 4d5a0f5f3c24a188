#!/usr/bin/env python3
"""The same MPI job runs twice. During the second run one site is lost, and the job restarts on the others.
CONTROL=1: no site is lost. Needs mpicc."""
from lib import *
SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) { int rank; float mine[1000], sum[1000]; unsigned hash = 0; MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank); system(argv[1]);
  srand48(rank); for (int i = 0; i < 1000; i++) mine[i] = drand48() - .5; MPI_Allreduce(mine, sum, 1000, MPI_FLOAT, MPI_SUM, MPI_COMM_WORLD);
  for (int i = 0; i < 1000; i++) hash = hash * 1000003 + ((unsigned *)sum)[i]; if (!rank) printf("%08x\n", hash); MPI_Finalize(); }"""
def case():
    with Lab(slots=2) as L:
        L.compile("a", "solver", SOURCE); run = lambda gate: f"gridspan mpirun -n 9 --map-by round-robin --outage-limit 5 ./solver '{gate}' >{L.root}/bits"
        L.must("a", run("true")); first = (L.root / "bits").read_text().strip()
        job = L.spawn("a", run(f"cd {L.shared}; touch at; until [ -e go ]; do sleep .1; done"), t=100); need(until((L.shared / "at").exists, 40), "the ranks did not run")
        if not CONTROL: L.event(do="kill", what="nodes", site="c", fraction=1); time.sleep(2)
        (L.shared / "go").touch(); r = L.finish(job); need(r.returncode == 0, r.said)
        if (second := (L.root / "bits").read_text().strip()) != first: defect(f"both runs exit 0; the sums hash to {first} undisturbed, and to {second} after a restart")
main(case)
