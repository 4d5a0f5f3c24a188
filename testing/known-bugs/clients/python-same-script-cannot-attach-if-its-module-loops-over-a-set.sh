#!/bin/bash
# An unchanged module builds a dictionary from a set, whose order differs in each process. CONTROL=1 sorts the set.
# PYTHON names an interpreter that has the gridspan wheel installed.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
FIELDS = {"vp", "vs", "rho", "qp", "qs", "eps", "delta"}
WEIGHTS = {name: 1.0 for name in $([ "$CONTROL" = 1 ] && echo "sorted(FIELDS)" || echo FIELDS)}
END
cat >job.py <<END
import gridspan, solver, sys
try: gridspan.submit(lambda chunk: solver.WEIGHTS["vp"], tasks=1, dtype="f8", shape=1, id="night").result(100)
except gridspan.InvalidJob as refusal: print(refusal); sys.exit(9)
END
for run in 1 2 3; do
    said=$(timeout 110 "$PYTHON" job.py 2>&1)
    case $? in 0) ;; 9) defect "run $run: $said" ;; *) broken "$said" ;; esac
done
holds
