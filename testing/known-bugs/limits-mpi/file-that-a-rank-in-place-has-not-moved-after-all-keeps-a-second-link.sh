#!/bin/bash
# Under --in-place, `mv -n` leaves a file where it is, since $TMPDIR has one of that name. gzip must then pack it.
# CONTROL=1: the script tests for that name itself.
. "$(dirname "$0")/lib.sh"
echo shots >survey
echo "echo old >\$TMPDIR/survey; $(control && echo '[ -e $TMPDIR/survey ] ||') mv -n survey \$TMPDIR; gzip survey" >pack.sh
said=$(user "gridspan mpirun --in-place -n 1 --sites a sh pack.sh" 2>&1); code=$?
[ $code = 0 -a -s survey.gz ] && holds
grep -q 'other link' <<<"$said" || broken "exit $code: $said"
defect "exit $code: $(grep 'other link' <<<"$said")"
