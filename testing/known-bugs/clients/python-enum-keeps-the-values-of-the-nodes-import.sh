#!/bin/bash
# A module makes an enumeration from a variable as it is imported. On a node the member has the default value, with no refusal.
# CONTROL=1: it is a plain class.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import enum, os
class Band(object if $CONTROL else enum.IntEnum):
    TOP = int(os.environ.get("FREQUENCY", 25))
def kernel(chunk): return [float(Band.TOP)]
END
cat >job.py <<END
import gridspan, solver
try: got = gridspan.submit(solver.kernel, tasks=1, dtype="f8", shape=1).result(200).tolist()
except (gridspan.InvalidJob, gridspan.JobFailed) as refusal: raise SystemExit(0 if "Band" in str(refusal) else refusal)
direct = solver.kernel(None)
print("" if got == direct else f"the function gives {direct} when it is called, and the job gave {got}")
END
said=$(FREQUENCY=30 timeout 220 "$PYTHON" job.py) || broken "job.py"
[ -z "$said" ] && holds
defect "$said"
