#!/usr/bin/env python3
"""The box `numpy.s_[1]` should write what `result[1] = row` would. The row is written from cell 1 instead.

CONTROL=1: the box is `numpy.s_[1, :]`."""
from lib import run

run('''
    box, row = numpy.s_[1, :] if CONTROL else numpy.s_[1], numpy.ones(3)
    wanted = numpy.zeros((3, 3))
    wanted[box] = row
    try:
        got = gridspan.submit(lambda chunk: [(box, row)], tasks=1, dtype="f8", shape=(3, 3), windows=True, local=True).result(60)
    except gridspan.JobFailed as error:
        sys.exit(need("window" in str(error).splitlines()[-1], error))
    if (got != wanted).any():
        defect(f"the job gives {got.tolist()}, and `result[box] = row` gives {wanted.tolist()}")
''')
