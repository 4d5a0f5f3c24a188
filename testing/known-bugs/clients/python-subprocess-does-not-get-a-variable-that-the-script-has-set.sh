#!/bin/bash
# A script sets a variable for the solver that its function starts. On a node the solver takes its default, with no refusal.
# CONTROL=1: the job is given the variable.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import subprocess
def kernel(chunk): return [float(subprocess.check_output("printenv FREQUENCY || echo 25", shell=True))]
END
cat >job.py <<END
import gridspan, os, solver
os.environ["FREQUENCY"] = "30"
env = {"FREQUENCY": "30"} if $CONTROL else {}
try: got = gridspan.submit(solver.kernel, tasks=1, dtype="f8", shape=1, env=env).result(200).tolist()
except (gridspan.InvalidJob, gridspan.JobFailed) as refusal: raise SystemExit(refusal if $CONTROL else 0)
direct = solver.kernel(None)
print("" if got == direct else f"the function gives {direct} when it is called, and the job gave {got}")
END
said=$(timeout 220 "$PYTHON" job.py) || broken "job.py"
[ -z "$said" ] && holds
defect "$said"
