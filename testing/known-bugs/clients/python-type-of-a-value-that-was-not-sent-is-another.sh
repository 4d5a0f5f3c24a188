#!/bin/bash
# A kernel has a stand-in for a module's value that differs at every import. Any use of it fails the job, but `type` asks it nothing.
# CONTROL=1: the function uses `isinstance`.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import time
BEGAN = time.time()
def kernel(chunk): return [isinstance(BEGAN, float) if $CONTROL else type(BEGAN) is float]
END
cat >job.py <<END
import gridspan, solver
try: print(gridspan.submit(solver.kernel, tasks=1, dtype="i8", shape=1).result(200)[0])
except gridspan.JobFailed as refusal: print("refused" if "solver.BEGAN" in str(refusal) else refusal)
END
said=$(timeout 220 "$PYTHON" job.py)
case $said in
1 | refused) holds ;;
0) defect "the function gives 1 when it is called, and the job gave 0" ;;
*) broken "$said" ;;
esac
