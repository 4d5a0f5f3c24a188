#!/usr/bin/env python3
"""A warm kernel takes back an initializer's flag, and not the library's setting that it guards. CONTROL=1: not warm."""
from lib import run

run('''
    import solver
    with lab():
        job = dict(initializer=solver.prepare, tasks=1, dtype="f8", shape=1, sites="site0", warm=not CONTROL)
        got = [float(gridspan.submit(solver.shot, **job).result(120)[0]) for _ in range(5)]
    wanted = [solver.prepare() or float(solver.shot(None)[0]) for _ in got]
    if got != wanted: defect(f"warm jobs give {got}, and direct calls {wanted}")
''', {"solver.py": '''
    import decimal
    IS_READY = False
    def prepare():
        global IS_READY
        if not IS_READY: decimal.getcontext().prec += 2
        IS_READY = True
    def shot(chunk): return [decimal.getcontext().prec]
'''})
