#!/bin/bash
# A module has a function whose default argument lies in the user's home. The job never calls it, and is refused all the same.
# So it is with such a path in a list. CONTROL=1: the path is a constant.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import os
def plot(folder="plots" if $CONTROL else os.path.expanduser("~/plots")): pass
def misfit(chunk): return [3]
END
cat >job.py <<END
import gridspan, solver
print(gridspan.submit(solver.misfit, tasks=1, dtype="f8", shape=1).result(200).tolist())
END
said=$(timeout 220 "$PYTHON" job.py 2>&1) && [ "$said" = "[3.0]" ] && holds
grep -q JobFailed <<<"$said" || broken "$said"
defect "the job fails: $(tail -n 2 <<<"$said")"
