#!/bin/bash
# The user's umask is 077, which the stock launchers and srun hand on. What the ranks make comes back readable by all.
# CONTROL=1: the rank sets the umask itself.
. "$(dirname "$0")/lib"
control && own='umask 077;' || own=
user "umask 077; $MPIRUN -n 1 sh -c '$own mkdir results; echo secret >results/table'" || broken mpirun
modes=$(stat -c %a results results/table | xargs) || broken "no results"
[ "$modes" = "700 600" ] && holds
defect "under umask 077 the job's folder and file have the modes $modes"
