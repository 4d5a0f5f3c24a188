#!/bin/bash
# A cached result that cannot be pickled holds a value that was derived from a setting before that changed. It is computed anew on the nodes, with a warning.
# CONTROL=1 clears the cache.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import functools, threading
velocity = 1500
@functools.cache
def table(): return 1 / velocity, threading.Lock()
END
cat >job.py <<END
import solver
solver.table(); solver.velocity = 4500
if CONTROL: solver.table.cache_clear()
def kernel(chunk): return solver.table()[0]
END
same_as_direct "with a stale cache"; holds
