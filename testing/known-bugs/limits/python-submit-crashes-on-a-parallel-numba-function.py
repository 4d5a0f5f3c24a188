#!/usr/bin/env python3
"""`submit` raises KeyError once the program has called a function with `parallel=True`. CONTROL=1: it is serial.
Needs Numba in $WORK_PARENT/numba, where pip puts it if it can."""
from lib import *
def case():
    python_job(f'''
        import numba
        @numba.njit(parallel={not CONTROL})
        def total(x):
            result = 0.0
            for _ in numba.prange(3): result += x
            return result
        def shot(chunk): return [total(1.0)]
        shot(None)
        try: gridspan.submit(shot, tasks=1, dtype="f8", shape=1, local=True).result(120)
        except KeyError as error: print("GOT", repr(error)); print("WANTED", shot(None)); sys.exit()
    ''', packages={"numba": numba()})
main(case)
