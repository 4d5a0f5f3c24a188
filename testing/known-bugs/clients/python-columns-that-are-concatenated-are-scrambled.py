#!/usr/bin/env python3
"""Each chunk returns one trace as a column, and the result has a column for each chunk. CONTROL=1: each returns two, and is rightly refused."""
from lib import run

run('''
    width = 2 if CONTROL else 1
    def traces(chunk):
        return numpy.full((3, width), chunk.number)
    with lab():
        try:
            got = gridspan.submit(traces, tasks=2, reduce="concat", dtype="i8", shape=(3, 2 * width)).result(100).tolist()
        except gridspan.JobFailed as error:
            need("transpose" in str(error), error)
        else:
            if got != [[0] * width + [1] * width] * 3: defect(f"the columns [0, 0, 0] and [1, 1, 1] give {got}")
''')
