#!/bin/bash
# At each step every rank writes its field, which --restart-files names, and rank 0 then the restart file. Rank 1 is half a second
# later. Its field takes a second checkpoint, with its old field beside the new restart file, which stands for all of the next step.
# CONTROL=1: a barrier comes before the restart file.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/solver.c" <<'S'
#include "steps.h"
int main(int count, char **words) {
    begin();
    long field = get(named("field.%d", rank), 0);
    for (long step = get("restart", 0) + 1; step <= 5; step++) {
        meet();
        if (step == 4) long_step();
        usleep(rank * 500000);
        put(named("field.%d", rank), "w", field += step);
        if (words[1][0] == '1') meet();
        if (rank == 0) put("restart", "w", step);
    }
    return MPI_Finalize();
}
S
mpicc.mpich -I"$(dirname "$0")/lib" -o solver "$TOP/solver.c" || broken "no compiler"
options="--sites a,b --map-by round-robin --checkpoint-on restart --restart-files 'field.*'"
user "gridspan mpirun --id j -n 2 $options ./solver ${CONTROL:-0}" 2>"$TOP/said" & job=$!
within 60 'grep -q "long step" "$TOP/said" && has_checkpoint j 1' || broken "no checkpoint"
sleep 4
event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 1 }'
wait $job || broken "exit $?"
grep -q halted "$TOP/said" || broken "no restart"
[ "$(cat field.* | xargs)" = "15 15" ] && holds
defect "exit 0, and the fields are $(cat field.* | xargs) in place of 15 15"
