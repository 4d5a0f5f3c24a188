#!/usr/bin/env python3
"""A global array's cell changes after Numba has compiled it into a function. It needs Numba. CONTROL=1: it stays as it is."""
import os
from lib import run

run('''
    import numba
    GAINS = numpy.ones(2)
    PAIR = GAINS, GAINS
    @numba.njit(parallel=True)
    def parallel(count):
        total = 0.0
        for place in numba.prange(int(count)):
            total += GAINS[place % 2]
        return total
    @numba.njit
    def comprehension(count):
        return sum([GAINS[place] for place in range(int(count))])
    @numba.njit
    def in_a_tuple(count):
        return PAIR[0][0]
    @numba.vectorize(["f8(f8)"])
    def vectorized(count):
        return GAINS[0]
    functions = parallel, comprehension, in_a_tuple, vectorized
    before = [function(2.0) for function in functions]
    GAINS[0] = 1 if CONTROL else 3
    job = dict(tasks=1, dtype="f8", shape=1, local=True, env={"PYTHONPATH": os.environ["PYTHONPATH"]})
    wrong = []
    for function in functions:
        try:
            got = gridspan.submit(lambda chunk: function(2.0), **job).result(200)[0]
        except gridspan.InvalidJob as error:
            need("Numba" in str(error), error)
            continue
        if got != function(2.0):
            wrong.append(f"{function.__name__} gives {got}, and a direct call {function(2.0)}")
    if wrong:
        defect("; ".join(wrong))
''', env={"PYTHONPATH": os.environ["WORK_PARENT"] + "/numba"})
