#!/bin/bash
# An unchanged module holds a workspace from `numpy.empty`, whose stale bytes are sent. CONTROL=1 uses `zeros`.
# PYTHON names an interpreter that has the gridspan wheel installed.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import numpy
WORK = numpy.$([ "$CONTROL" = 1 ] && echo zeros || echo empty)((50, 50))
def run(): WORK[:] = 1; return WORK.sum()
END
cat >job.py <<END
import gridspan, solver, sys
try: gridspan.submit(lambda chunk: solver.run(), tasks=1, dtype="f8", shape=1, id="night").result(100)
except gridspan.InvalidJob as refusal: print(refusal); sys.exit(9)
END
for run in 1 2 3; do
    said=$(timeout 110 "$PYTHON" job.py 2>&1)
    case $? in 0) ;; 9) defect "run $run: $said" ;; *) broken "$said" ;; esac
done
holds
