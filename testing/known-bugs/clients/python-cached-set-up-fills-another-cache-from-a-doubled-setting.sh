#!/bin/bash
# A cached set-up converts a setting, and renews a cached table that depends on it. The node takes the second conversion back,
# but keeps the table that was made from it. CONTROL=1: the set-up only clears the table.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import functools
SETTINGS = {"velocity": 1.5}
@functools.cache
def table(): return [SETTINGS["velocity"]]
@functools.cache
def to_metres():
    SETTINGS["velocity"] *= 1000
    table.cache_clear()
    if not $CONTROL: table()
END
cat >job.py <<END
import solver
def kernel(chunk):
    solver.to_metres()
    return solver.table()
END
same_as_direct "after to_metres()"; holds
