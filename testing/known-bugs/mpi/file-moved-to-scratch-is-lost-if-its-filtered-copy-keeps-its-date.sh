#!/bin/bash
# A rank moves a survey to scratch, and filters it into another name with a tool that keeps the date. The output passes for the survey
# renamed, though in a shared folder a rename keeps its inode. The survey is gone, with exit 0.
# CONTROL=1: the output has its own date.
. "$(dirname "$0")/lib.sh"
echo shots >survey; touch -d yesterday survey
echo 'mv survey $TMPDIR; tr s t <$TMPDIR/survey >filtered' >solve.sh
control || echo 'touch -r $TMPDIR/survey filtered' >>solve.sh
user "gridspan mpirun -n 1 sh solve.sh"; code=$?
[ -s filtered ] || broken "the job failed"
[ -s survey ] && holds
defect "exit $code, and the survey is gone"
