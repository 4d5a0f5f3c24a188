#!/bin/bash
# A rank with a repeating timer ignores its signal for a moment, and then puts back the action that sigaction gave it. The job must run, with no restart.
# CONTROL=1: it leaves the action alone.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/solver.c" <<'S'
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void tick(int number) {}
int main(int count, char **words) {
  struct sigaction saved, ticking = {.sa_handler = tick}, ignoring = {.sa_handler = SIG_IGN};
  int failed = 0;
  MPI_Init(0, 0);
  sigaction(SIGALRM, &ticking, 0);
  ualarm(500, 500);
  if (count > 1) sigaction(SIGALRM, &ignoring, &saved), sigaction(SIGALRM, &saved, 0);
  for (int read = 0; read < 60000; read++) failed += close(open("/etc/passwd", O_RDONLY)) != 0;
  printf("%d\n", failed);
  return MPI_Finalize();
}
S
mpicc.openmpi -w -o solver "$TOP/solver.c" || broken "the program did not compile"
[ "$($STOCK -n 2 ./solver restore </dev/null | xargs)" = "0 0" ] || broken "the stock launcher failed"
user "gridspan mpirun --max-restarts 0 -n 2 --sites a,b --map-by round-robin ./solver $(control || echo restore) >'$TOP/answer' 2>'$TOP/said'"; code=$?
[ $code = 0 -a "$(xargs <"$TOP/answer")" = "0 0" ] && holds
grep -Eq "trac(ed|ing)|interrupt" "$TOP/said" || broken "exit $code: $(cat "$TOP/said")"
defect "exit $code: $(tail -1 "$TOP/said")"
