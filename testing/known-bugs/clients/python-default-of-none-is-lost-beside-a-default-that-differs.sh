#!/bin/bash
# One default argument lies in the user's home, so on a node all the function's defaults become stand-ins. Another was `None`,
# and `is None` is now false, with no refusal. CONTROL=1: the path is a constant.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import os
def gain(mute=None, plots="plots" if $CONTROL else os.path.expanduser("~/plots")): return 3 if mute is None else 0
def kernel(chunk): return [gain()]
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
