#!/bin/bash
# Under --checkpoint-on, each rank prints "step 3" just after rank 0 has written that step's restart file. A node dies in the next step.
# The other ranks' rows are all there once, but mpirun exits 5. CONTROL=1: no node dies.
. "$(dirname "$0")/lib/lab.sh"
. "$HERE/lib/follower_rows.sh" step
[ $code = 0 ] && holds
[ $code = 5 ] || setup_failed "exit $code"
defect "exit 5 with $(grep '^rank [12]' rows.txt | sort -u | wc -l) different rows of ranks 1 and 2 in $(grep -c '^rank [12]' rows.txt), for 12"
