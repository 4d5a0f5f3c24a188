#!/bin/bash
# The function's threads each call a cached check without a result, and then store a row. While the node takes back what one
# check has done, it takes back the other threads' rows too. CONTROL=1: there is one thread.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
import functools, numpy, time
ROWS = numpy.zeros(4)
@functools.cache
def check(shot): time.sleep(0.3 * (shot + 1))
def compute(shot):
    check(shot)
    ROWS[shot] = shot + 1
END
cat >job.py <<END
import concurrent.futures, solver
def kernel(chunk):
    with concurrent.futures.ThreadPoolExecutor(1 if CONTROL else 4) as pool: list(pool.map(solver.compute, range(4)))
    rows = solver.ROWS.copy()
    solver.ROWS[:] = 0
    return rows
END
same_as_direct "the rows of four threads"; holds
