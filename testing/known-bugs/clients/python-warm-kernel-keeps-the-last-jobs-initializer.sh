#!/bin/bash
# A job's initializer switches statics on. The next job has no initializer, takes over the warm kernel, and applies them too.
# CONTROL=1: the kernels are not kept warm.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
STATICS = 0
def load_statics():
    global STATICS
    STATICS = 5
def kernel(chunk): return [100.0 + STATICS]
END
cat >job.py <<END
import gridspan, solver
job = dict(tasks=1, sites=["a"], dtype="f8", shape=1, warm=not $CONTROL)
assert gridspan.submit(solver.kernel, initializer=solver.load_statics, **job).result(200) == [105]
got, direct = gridspan.submit(solver.kernel, **job).result(200).tolist(), solver.kernel(None)
print("" if got == direct else f"the function gives {direct} when it is called, and the job gave {got}")
END
said=$(timeout 220 "$PYTHON" job.py) || broken "job.py"
[ -z "$said" ] && holds
defect "$said"
