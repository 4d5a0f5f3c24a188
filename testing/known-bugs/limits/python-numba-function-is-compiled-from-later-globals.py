#!/usr/bin/env python3
"""A Numba function is called once, and then its global is changed. A direct call keeps the first value. CONTROL=1: it is not changed.
Needs Numba in $WORK_PARENT/numba, where pip puts it if it can."""
from lib import *
def case():
    python_job(f'''
        import numba
        DT = 1.0
        @numba.njit
        def step(x): return x * DT
        step(1500.0)
        DT = {1.0 if CONTROL else 3.0}
        def shot(chunk): return [step(1500.0)]
    ''', packages={"numba": numba()}, refusal="DT")
main(case)
