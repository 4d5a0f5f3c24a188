#!/bin/bash
# A rank moves the survey to $TMPDIR, filters it into a file of another name, and ends well. Nothing has taken the survey's
# place, so it must be kept, with exit 5. But the output is as long, as a filter's is, and passes for the survey renamed.
# CONTROL=1: the output is a row longer.
. "$(dirname "$0")/lib.sh"
echo 'mv survey $TMPDIR; tr 1 2 <$TMPDIR/survey >filtered' >filter.sh
control && echo 'echo >>filtered' >>filter.sh
bad=
for options in "" --no-shared-folder; do
    rm -f filtered; seq 1000 >survey
    user "gridspan mpirun $options -n 1 sh filter.sh"; code=$?
    [ -s filtered ] || broken "the job did not run (exit $code)"
    seq 1000 | cmp -s - survey || bad+=" mpirun $options exits $code;"
done
[ -z "$bad" ] && holds
defect "the survey is gone:$bad"
