#!/usr/bin/env python3
"""Two ranks of one node write their own halves of a mapped file, and take checkpoints. A node is restarted once. CONTROL=1: it is not.
Needs mpicc."""
from lib import *
SOURCE = r"""
#include <fcntl.h>
#include <mpi.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int gridspan_checkpoint(void) __attribute__((weak));
int main(int argc, char **argv) { int rank; MPI_Init(&argc, &argv); MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  int *mine = (int *)mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, open("state", O_RDWR), 0) + 1024 * rank;
  while (*mine < 10) { ++*mine; usleep(rank * 300000); gridspan_checkpoint(); if (*mine == 5) { ++mine[1]; if (rank) system(argv[1]); } }
  MPI_Finalize(); }"""
def case():
    with Lab(slots=2) as L:
        L.compile("a", "solver", SOURCE); (L.dir("a") / "state").write_bytes(bytes(8192))
        job = L.spawn("a", f"gridspan mpirun --id j -n 2 --sites b ./solver 'cd {L.shared}; until [ -e go ]; do sleep .1; done'", t=100)
        need(until(lambda: ((L.status("a", "j").get("mpi") or {}).get("checkpoint") or 0) >= 5, 40), "no checkpoint")
        if not CONTROL: L.event(do="kill", what="nodes", site="b", fraction=1, for_s=1); time.sleep(2)
        (L.shared / "go").touch(); r = L.finish(job); need(r.returncode != 137, "the job did not end")
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said, 250)}")
main(case)
