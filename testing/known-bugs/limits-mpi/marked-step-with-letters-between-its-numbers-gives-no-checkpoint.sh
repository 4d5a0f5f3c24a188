#!/bin/bash
# The restart files are dated as NEMO dates its files, y2020m01d02, and the pattern marks that date as the step. No checkpoint is
# taken, and the job's log asks for the mark that is there. CONTROL=1: the date is written 2020-01-02.
. "$(dirname "$0")/lib.sh"
month=$(control && echo -01- || echo m01d)
echo "for day in 01 02 03 04 05; do echo \$day >restart_y2020$month\$day.nc; sleep 1; done" >solver.sh
user "gridspan mpirun --id j -n 1 --sites a --checkpoint-on 'restart_y{step}.nc' bash solver.sh" 2>"$TOP/said" || broken "exit $?"
has_checkpoint j 1 && holds
defect "five steps gave no checkpoint: $(grep -m1 skipped "$TOP/said")"
