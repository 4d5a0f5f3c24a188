#!/bin/bash
# A module lists its live objects in a WeakSet, to close them at exit. The program has one, with a lock, which the kernel
# never uses. CONTROL=1: the object is gone before the job is submitted.
# PYTHON names an interpreter that has the gridspan wheel installed.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import threading, weakref
LIVE = weakref.WeakSet()
class Writer:
    def __init__(self):
        self.lock = threading.Lock()
        LIVE.add(self)
def twice(x): return 2 * x
END
cat >job.py <<END
import gridspan, solver
writer = solver.Writer()
if $CONTROL: del writer
print(gridspan.submit(lambda chunk: [solver.twice(2)], tasks=1, dtype="f8", shape=1).result(60).tolist())
END
said=$(timeout 80 "$PYTHON" job.py 2>&1 | tail -1)
case $said in '[4.0]') holds ;; *InvalidJob*) defect "$said" ;; *) broken "$said" ;; esac
