#!/bin/bash
# A module chooses a setting by the machine's name as it is imported. The node's import chooses another, with no refusal.
# So it is with the date and the number of cores. CONTROL=1: the user's machine is named like the nodes.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import socket
SPACING = 50 if socket.gethostname() == "laptop" else 25
def spacing(chunk): return [SPACING]
END
cat >job.py <<END
import socket
if not $CONTROL: socket.sethostname("laptop")
import gridspan, solver
try: print(gridspan.submit(solver.spacing, tasks=1, dtype="f8", shape=1).result(200).tolist() == solver.spacing(None))
except (gridspan.InvalidJob, gridspan.JobFailed) as refusal: print("SPACING" in str(refusal) or refusal)
END
case $(timeout 220 unshare --uts "$PYTHON" job.py | tee said) in
    True) holds ;;
    False) defect "the function gives 50 when it is called, and the job gave another spacing" ;;
    *) broken "$(cat said)" ;;
esac
