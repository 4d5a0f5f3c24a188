#!/bin/bash
# At each step the ranks open their restart file once, with MPI_File_open, empty it with MPI_File_set_size, write it and close it.
# MPICH makes a new file on one rank and closes it before all open it. That passes for a finished restart file, and the emptying
# for the next one. So the checkpoint has an empty file for all of the next step, in which a node is lost.
# CONTROL=1: no MPI_File_set_size.
. "$(dirname "$0")/lib.sh"
cat >"$TOP/solver.c" <<'S'
#include "steps.h"
int main(int count, char **words) {
    struct { long step, sum; } state = {0, 0};
    long first = 1;
    MPI_File file;
    begin();
    if (MPI_File_open(MPI_COMM_WORLD, "restart", MPI_MODE_RDONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS) {
        MPI_File_read_at_all(file, rank * sizeof state, &state, 2, MPI_LONG, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
        first = state.step + 1;
    } else {
        state.sum = 1000;
    }
    for (state.step = first; state.step <= 5; state.step++) {
        if (state.step == 4) long_step();
        state.sum += state.step;
        meet();
        if (rank == 0) MPI_File_delete("restart", MPI_INFO_NULL);
        meet();
        MPI_File_open(MPI_COMM_WORLD, "restart", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
        if (words[1][0] == '0') MPI_File_set_size(file, 0);
        MPI_File_write_at_all(file, rank * sizeof state, &state, 2, MPI_LONG, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    }
    if (rank == 0) put("sum", "w", state.sum);
    return MPI_Finalize();
}
S
mpicc.mpich -I"$(dirname "$0")/lib" -o solver "$TOP/solver.c" || broken "no compiler"
user "gridspan mpirun --id j -n 2 --sites a,b --map-by round-robin --checkpoint-on restart ./solver ${CONTROL:-0}" 2>"$TOP/said" & job=$!
within 60 'grep -q "long step" "$TOP/said" && has_checkpoint j 1' || broken "no checkpoint"
sleep 4
event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 1 }'
wait $job || broken "exit $?"
grep -q halted "$TOP/said" || broken "no restart"
[ "$(cat sum)" = 1015 ] && holds
defect "exit 0, and the sum is $(cat sum) in place of 1015"
