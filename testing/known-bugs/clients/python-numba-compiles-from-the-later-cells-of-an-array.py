#!/usr/bin/env python3
"""A global array changes after Numba has compiled its cells into a function. It needs numba(). CONTROL=1: it stays as it is."""
import os
from lib import run

run('''
    import numba
    GAINS = numpy.ones(2)
    gain = numba.njit(lambda: GAINS[0])
    gain()
    GAINS[0] = 1 if CONTROL else 3
    job = dict(tasks=1, dtype="f8", shape=1, local=True, env={"PYTHONPATH": os.environ["PYTHONPATH"]})
    try:
        got = gridspan.submit(lambda chunk: gain(), **job).result(200)[0]
    except gridspan.InvalidJob as error:
        sys.exit(need("GAINS" in str(error), error))
    if got != gain():
        defect(f"the job gives {got}, and a direct call {gain()}")
''', env={"PYTHONPATH": os.environ["WORK_PARENT"] + "/numba"})
