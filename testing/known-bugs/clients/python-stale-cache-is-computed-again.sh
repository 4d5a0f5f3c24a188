#!/bin/bash
# A cached result that is older than a changed setting is computed anew on the nodes. CONTROL=1 clears the cache.
# PYTHON names an interpreter that has the gridspan wheel installed.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import functools
velocity = 1500
@functools.cache
def table(): return [velocity]
END
cat >job.py <<END
import solver
solver.table(); solver.velocity = 4500
if CONTROL: solver.table.cache_clear()
def kernel(chunk): return solver.table()
END
same_as_direct "with a stale cache"; holds
