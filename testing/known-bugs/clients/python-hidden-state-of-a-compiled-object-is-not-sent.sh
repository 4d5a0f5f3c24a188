#!/bin/bash
# A compiled object that can neither be pickled nor shows its state has changed. CONTROL=1 leaves it alone.
# PYTHON names an interpreter that has the gridspan wheel installed.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import hashlib
digest = hashlib.sha256(b"water")
END
cat >job.py <<END
import solver
if not CONTROL: solver.digest.update(b"salt")
def kernel(chunk): return list(solver.digest.digest()[:4])
END
same_as_direct "after solver.digest.update"; holds
