#!/bin/bash
# A module opens one connection for each thread when it is first needed, and keeps it in a threading.local.
# The program has used it once. CONTROL=1: it has not.
# PYTHON names an interpreter that has the gridspan wheel installed.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import sqlite3, threading
own = threading.local()
def ask():
    if not hasattr(own, "connection"):
        own.connection = sqlite3.connect(":memory:")
    return own.connection.execute("select 4").fetchone()[0]
END
cat >job.py <<END
import gridspan, solver
if not $CONTROL: solver.ask()
print(gridspan.submit(lambda chunk: [solver.ask()], tasks=1, dtype="f8", shape=1).result(60).tolist())
END
said=$(timeout 80 "$PYTHON" job.py 2>&1 | tail -1)
case $said in '[4.0]') holds ;; *InvalidJob*) defect "$said" ;; *) broken "$said" ;; esac
