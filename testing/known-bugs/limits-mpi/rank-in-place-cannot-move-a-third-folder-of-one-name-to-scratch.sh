#!/bin/bash
# Under --in-place a rank makes a folder `out` in each step, and moves it to $TMPDIR. CONTROL=1: each step's has another name.
. "$(dirname "$0")/lib.sh"
cat >steps.sh <<S
set -e
for step in \$(seq 30); do
    out=out$(control && echo '$step')
    mkdir \$out; echo \$step >\$out/field; mv \$out \$TMPDIR/step\$step
done
cat \$TMPDIR/step*/field | wc -l; rm -r \$TMPDIR/step*
S
said=$(user "gridspan mpirun --in-place -n 1 --sites a sh steps.sh" 2>&1); code=$?
[ $code = 0 ] && grep -qx 30 <<<"$said" && holds
grep -q '^mv:' <<<"$said" || broken "exit $code: $said"
defect "exit $code: $(grep '^mv:' <<<"$said")"
