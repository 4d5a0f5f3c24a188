#!/bin/bash
# A C++ rank keeps its table open in a file stream, and writes a row and then its restart file at each step.
# CONTROL=1: no node dies.
. "$(dirname "$0")/lib/lab.sh"
cat >solver.cc <<'C'
#include <fstream>
#include <iostream>
#include <unistd.h>
int main() {
  int step = 0; std::ifstream("state.txt") >> step;
  std::ofstream table("table.txt", std::ios::app);
  while (step++ < 6) {
    if (step == 4 && *getenv("GRIDSPAN_RESTARTS") == '0') std::cerr << "long step\n", sleep(8);
    table << step << '\n'; std::ofstream("state.txt") << step;
  }
}
C
c++ -o solver solver.cc || setup_failed compiler
user "gridspan mpirun --id job --mpi openmpi -n 1 --sites b --checkpoint-on state.txt ./solver" 2>"$TOP/err" &
job=$!
within 60 grep -qs 'long step' "$TOP/err" && within 10 has_checkpoint job 3 || setup_failed "$(cat "$TOP/err")"
is_control || gridspan lab event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 2 }' >&2
wait $job || setup_failed "$(cat "$TOP/err")"
[ "$(xargs <table.txt)" = '1 2 3 4 5 6' ] && holds
defect "exit 0 with the rows $(xargs <table.txt)"
