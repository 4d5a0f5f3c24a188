#!/usr/bin/env python3
"""An inlined helper's global is compared with its caller's global of that name. CONTROL=1: the two are equal.
Needs Numba in $WORK_PARENT/numba, where pip puts it if it can."""
from lib import *
STENCIL = "import numba\nN = 8\n@numba.njit(inline='always')\ndef padded(x): return x + N\n"
def case():
    python_job(f'''
        import numba
        from stencil import padded
        N = {8 if CONTROL else 3}
        @numba.njit
        def size(x): return padded(x) * N
        def shot(chunk): return [size(2.0)]
        shot(None)
        try: gridspan.submit(shot, tasks=1, dtype="f8", shape=1, local=True).result(120)
        except gridspan.InvalidJob as error: print("GOT", repr(error)); print("WANTED", shot(None)); sys.exit()
    ''', packages={"numba": numba(), "stencil": STENCIL})
main(case)
