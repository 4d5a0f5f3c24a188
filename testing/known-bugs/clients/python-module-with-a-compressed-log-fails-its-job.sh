#!/bin/bash
# A module opens a compressed log of its own process as it is imported. The program tries the function once before the job. CONTROL=1: it does not.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import lzma, os, tempfile
log = lzma.open(f"{tempfile.gettempdir()}/solver.{os.getpid()}.xz", "wb")
def misfit(chunk):
    log.write(b"a shot\n")
    return 3
END
cat >job.py <<END
import gridspan, solver
if not $CONTROL: solver.misfit(None)
print(gridspan.submit(solver.misfit, tasks=1, dtype="f8", shape=1).result(100).tolist())
END
mkdir "$W/tmp"
said=$(TMPDIR=$W/tmp timeout 110 "$PYTHON" -W ignore job.py 2>&1) && [ "$said" = "[3.0]" ] && holds
defect "$(tail -3 <<<"$said")"
