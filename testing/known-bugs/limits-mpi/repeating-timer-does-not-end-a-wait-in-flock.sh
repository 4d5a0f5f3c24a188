#!/bin/bash
# Rank 1 asks for a lock that rank 0 holds, and counts on a tick of its timer to end the wait, as it does under the stock launcher.
# CONTROL=1: the lock is one of fcntl.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/solver.c" <<'S'
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/file.h>
#include <unistd.h>
static void tick(int number) {}
int main(int count, char **words) {
  int rank, file = open("lock", O_RDWR | O_CREAT, 0644);
  MPI_Init(0, 0);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  for (int turn = 0; turn < 2; turn++) {
    if (turn == 1) sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0), ualarm(200000, 200000);
    if (turn == rank) puts((count > 1 ? flock(file, LOCK_EX) : lockf(file, F_LOCK, 0)) ? "busy" : "held"), fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
  }
  return MPI_Finalize();
}
S
mpicc.openmpi -w -o solver "$TOP/solver.c" || broken "the program did not compile"
[ "$($STOCK -n 2 ./solver flock </dev/null | sort | xargs)" = "busy held" ] || broken "the stock launcher failed"
user "gridspan mpirun --id j -n 2 --sites a ./solver $(control || echo flock) >'$TOP/answer'" & job=$!
within 60 "grep -qs held '$TOP/answer'" || broken "the lock was not taken"
within 20 "grep -q busy '$TOP/answer'" && wait $job && holds
user "gridspan cancel j" >&2; wait $job
defect "after a hundred ticks, rank 1 still waits in flock"
