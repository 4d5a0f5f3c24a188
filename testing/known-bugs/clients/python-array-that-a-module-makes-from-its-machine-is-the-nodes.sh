#!/bin/bash
# A module makes an array from something that differs between machines as it is imported. Arrays are not checked on the nodes.
# CONTROL=1: it is made from a constant.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import numpy, os
SEED = numpy.array([sum(("home" if $CONTROL else os.path.expanduser("~")).encode())])
def kernel(chunk): return SEED.tolist()
END
cat >job.py <<END
import gridspan, solver
env = {}
try: got = gridspan.submit(solver.kernel, tasks=1, dtype="f8", shape=1, env=env).result(200).tolist()
except (gridspan.InvalidJob, gridspan.JobFailed) as refusal: raise SystemExit(refusal if $CONTROL else 0)
direct = solver.kernel(None)
print("" if got == direct else f"the function gives {direct} when it is called, and the job gave {got}")
END
said=$(timeout 220 "$PYTHON" job.py) || broken "job.py"
[ -z "$said" ] && holds
defect "$said"
