#!/bin/bash
# A module notes the time as it is imported, and the function uses that. A direct call works, and a job with an id is refused.
# CONTROL=1: the module holds a constant.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import time
BEGAN = $([ "$CONTROL" = 1 ] && echo 0.0 || echo 'time.time()')
def run(chunk): return float(time.time() - BEGAN > -1e6)
END
job='import gridspan, solver; gridspan.submit(solver.run, tasks=1, dtype="f8", shape=1, id="night").result(100)'
said=$(timeout 110 "$PYTHON" -c "$job" 2>&1) && holds
grep -q 'solver.BEGAN' <<<"$said" || broken "$said"
defect "$(grep -m1 solver.BEGAN <<<"$said")"
