#!/bin/bash
# The operators install a new solver beside the old, and point PYTHONPATH at it in the nodes' --kernel-env file. A series reuses the old one's work.
# CONTROL=1: they replace it in place.
. "$(dirname "$(readlink -f "$0")")/series"
for version in old new; do mkdir models/$version; echo "print('$version')" >models/$version/solver.py; done
echo "PYTHONPATH=$W/models/old" >variables
change="echo PYTHONPATH=$W/models/new >$W/variables"
[ "$CONTROL" = 0 ] || change="cp $W/models/{new,old}/solver.py"
series_follows "/usr/bin/python3 -BSc 'import solver'" "$change"
