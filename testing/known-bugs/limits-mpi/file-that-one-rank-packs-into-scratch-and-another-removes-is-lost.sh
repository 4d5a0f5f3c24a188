#!/bin/bash
# Under --no-shared-folder rank 1 packs the user's survey into $TMPDIR, and rank 0 tidies the folder. Then the job fails. The survey
# must be kept, since a rank had opened it. CONTROL=1: rank 0 is the one that packs it.
. "$(dirname "$0")/lib.sh"
seq 1000 >survey
cat >solver.py <<S
import os, subprocess, sys, time
from mpi4py import MPI
world = MPI.COMM_WORLD
if world.rank == 1 - ${CONTROL:-0}: subprocess.run("gzip <survey >\$TMPDIR/survey.gz", shell=True, check=True)
world.Barrier()
if world.rank == 0: os.remove("survey")
world.Barrier()
if world.rank == 1: world.Abort(3)
time.sleep(60)
S
user "gridspan mpirun --no-shared-folder -n 2 --sites a /usr/bin/python3 solver.py"; code=$?
[ $code = 3 ] || broken "exit $code"
[ -n "$(find . -name 'survey*' -size +0)" ] && holds
defect "the job failed, and the survey is gone"
