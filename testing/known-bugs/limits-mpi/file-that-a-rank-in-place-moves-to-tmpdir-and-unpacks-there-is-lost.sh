#!/bin/bash
# Under --in-place a rank moves a packed survey to $TMPDIR, unpacks it there, and fails. It must be kept. CONTROL=1: it stays packed.
. "$(dirname "$0")/lib.sh"
echo traces | gzip >survey.sgy.gz || broken "no survey"
echo "mv survey.sgy.gz \$TMPDIR && $(control && echo true || echo gunzip) \$TMPDIR/survey.sgy.gz && exit 3" >stage.sh
said=$(user "gridspan mpirun --in-place -n 1 --sites a sh stage.sh" 2>&1); code=$?
[ $code = 3 ] || broken "exit $code: $said"
[ -n "$(find . -name 'survey.sgy*')" ] && holds
defect "the job has failed, the survey is nowhere, and nothing says so"
