#!/usr/bin/env python3
"""A function returns a box and then a window with a first cell, ascending. The job fails as if they were out of order.

CONTROL=1: both are boxes."""
from lib import run

run('''
    windows = [(numpy.s_[0, :], numpy.ones(3)), (numpy.s_[2, :] if CONTROL else 6, numpy.ones(3))]
    try:
        got = gridspan.submit(lambda chunk: windows, tasks=1, dtype="f8", shape=(3, 3), windows=True, local=True).result(60)
    except gridspan.JobFailed as error:
        need("malformed" in str(error), error)
        defect(f"sound windows fail the job: {error}")
    need(got.sum(axis=1).tolist() == [3, 0, 3], got)
''')
