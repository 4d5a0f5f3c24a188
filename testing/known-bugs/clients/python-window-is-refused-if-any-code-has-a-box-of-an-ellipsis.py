#!/usr/bin/env python3
"""Each chunk returns one row by its first cell. Elsewhere the code has `numpy.s_[...]`, which is no number. CONTROL=1: `numpy.s_[:]`."""
from lib import CONTROL, run

run(f'''
    def trace(chunk):
        return [(chunk.number * 4, numpy.ones(4)[numpy.s_[{":" if CONTROL else "..."}]])]
    try:
        got = gridspan.submit(trace, tasks=10, dtype="f8", shape=(10, 4), windows=True, local=True).result(100)
    except gridspan.JobFailed as error:
        need("first cell" in str(error), error)
        defect(str(error).strip().splitlines()[-1])
    need((got == 1).all(), got)
''')
