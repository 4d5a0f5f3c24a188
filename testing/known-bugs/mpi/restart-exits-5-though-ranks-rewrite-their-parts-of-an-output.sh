#!/bin/bash
# Each rank writes its record of each step at a fixed offset of one file, so a restart rewrites them and none is there twice.
# If a rank that does not own the file's last record publishes first, the file is named as having rows twice, with exit 5.
# CONTROL=1: ranks sync the file at each step.
. "$(dirname "$0")/lib.sh"
cat >solve.py <<'S'
import os, sys, time
from pathlib import Path
from mpi4py import MPI
world, restart = MPI.COMM_WORLD, Path("restart")
done = int(restart.read_text()) if restart.exists() else 0
field = os.open("field", os.O_WRONLY | os.O_CREAT, 0o644)
for step in range(done + 1, 13):
    world.Barrier()
    if step == 11 and os.environ["GRIDSPAN_RESTARTS"] == "0":
        time.sleep(1000)
    os.pwrite(field, b"%02d %d\n" % (step, world.rank), 5 * (2 * (step - 1) + world.rank))
    if sys.argv[1] == "1":
        os.fsync(field)
    world.Barrier()
    # Restart files go by the clock, and steps get faster.
    if world.rank == 0 and step - done in (3, 6, 10):
        restart.write_text(str(step))
for turn in range(2):
    if turn == world.rank:
        os.close(field)
    world.Barrier()
S
user "gridspan mpirun --id j -n 2 --sites a,b --map-by round-robin --checkpoint-on restart /usr/bin/python3 solve.py ${CONTROL:-0}" 2>"$TOP/said" & job=$!
within 60 'has_checkpoint j 2' || broken "no second checkpoint"
event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 1 }'
wait $job; code=$?
cat "$TOP/said" >&2
[ "$(cat field)" = "$(printf '%s\n' {01..12}\ {0,1})" ] || broken "the field is not right (exit $code)"
[ $code = 0 ] && holds
defect "the field is right, but the job exits with $code: $(grep -o "These may.*" "$TOP/said")"
