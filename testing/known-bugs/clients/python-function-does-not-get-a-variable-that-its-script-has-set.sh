#!/bin/bash
# A script sets a variable, which its module reads when it is called. The kernel lacks it and takes the default, with no refusal.
# CONTROL=1: the job is given the variable.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python
cat >solver.py <<END
import os
def frequency(chunk): return [float(os.environ.get("FREQUENCY", 25))]
END
cat >job.py <<END
import gridspan, os, solver
os.environ["FREQUENCY"] = "30"
env = {"FREQUENCY": "30"} if $CONTROL else {}
try: print(gridspan.submit(solver.frequency, tasks=1, dtype="f8", shape=1, env=env, local=True).result(200).tolist())
except (gridspan.InvalidJob, gridspan.JobFailed) as refusal: print("[30.0]" if "FREQUENCY" in str(refusal) else refusal)
END
case $(timeout 220 "$PYTHON" job.py | tee said) in
    "[30.0]") holds ;;
    "[25.0]") defect "the function gives 30 when it is called, and the job gave 25" ;;
    *) broken "$(cat said)" ;;
esac
