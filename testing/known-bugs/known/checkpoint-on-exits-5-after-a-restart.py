#!/usr/bin/env python3
"""Under --checkpoint-on every rank prints a greeting as it starts. A node is restarted once. CONTROL=1: it is not. Needs mpicc."""
from lib import *
SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) { int rank; MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank); printf("rank %d starts\n", rank); fflush(stdout); MPI_Barrier(MPI_COMM_WORLD);
  if (!rank) { FILE *f = fopen("md.cpt", "w"); fputs("1", f); fclose(f); system(argv[1]); puts("energy 42"); } MPI_Barrier(MPI_COMM_WORLD); MPI_Finalize(); }"""
def case():
    with Lab() as L:
        L.compile("a", "solver", SOURCE)
        job = L.spawn("a", f"gridspan mpirun --id j -n 4 --sites a,b --checkpoint-on md.cpt ./solver 'cd {L.shared}; until [ -e go ]; do sleep .1; done' >{L.root}/rows", t=100)
        need(until(lambda: (L.status("a", "j").get("mpi") or {}).get("checkpoint"), 40), "no checkpoint")
        if not CONTROL: L.event(do="kill", what="host", site="b", for_s=1); time.sleep(2)
        (L.shared / "go").touch(); r = L.finish(job); need(r.returncode != 137, "the job did not end")
        if r.returncode: defect(f"the job is {L.status('a', 'j').get('state')}, and mpirun exits {r.returncode}: {last(r.said, 200)}")
main(case)
