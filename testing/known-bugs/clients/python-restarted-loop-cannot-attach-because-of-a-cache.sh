#!/bin/bash
# An inversion runs a job for each frequency, under an id. It dies in the second, and is run again from there. Its module caches a pure function.
# CONTROL=1: it does not.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import functools
def wavelet(hertz): return 1 / hertz
if not $CONTROL: wavelet = functools.cache(wavelet)
END
cat >job.py <<END
import gridspan, solver, sys
for hertz in map(int, sys.argv[1:]):
    print("period", solver.wavelet(hertz))
    gridspan.submit(lambda chunk: solver.wavelet(hertz), id=f"band{hertz}", tasks=1, dtype="f8", shape=1)
END
timeout 100 "$PYTHON" job.py 2 4 >&2 || broken "the first run"
said=$(timeout 100 "$PYTHON" job.py 4 2>&1) && holds
defect "$(tail -n 1 <<<"$said")"
