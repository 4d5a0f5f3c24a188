#!/usr/bin/env python3
"""A window is `numpy.s_[2]`, in a result whose rows have two cells. CONTROL=1: it is `numpy.s_[2, :]`."""
from lib import run

run('''
    row = numpy.s_[2, :] if CONTROL else numpy.s_[2]
    try:
        got = gridspan.submit(lambda chunk: [(row, [1, 1])], tasks=1, dtype="i8", shape=(3, 2), windows=True, local=True).result(60)
    except gridspan.JobFailed as error:
        sys.exit(need("numpy.s_" in str(error), error))
    if not got[2].all():
        defect(f"the third row was written as {got.tolist()}")
''')
