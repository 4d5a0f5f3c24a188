#!/usr/bin/env python3
"""A warm kernel takes back its initializer's array, and keeps the view of it that the function made. CONTROL=1: not warm."""
from lib import run

run('''
    import solver
    with lab():
        job = dict(initializer=solver.prepare, tasks=1, dtype="f8", shape=1, sites="site0", warm=not CONTROL)
        got = [float(gridspan.submit(solver.shot, **job).result(120)[0]) for _ in range(5)]
    wanted = [solver.prepare() or float(solver.shot(None)[0]) for _ in got]
    if got != wanted: defect(f"warm jobs give {got}, and direct calls {wanted}")
''', {"solver.py": '''
    import numpy
    FIELD = INTERIOR = None
    def prepare():
        global FIELD
        if FIELD is None: FIELD = numpy.zeros(4)
    def shot(chunk):
        global INTERIOR
        if INTERIOR is None: INTERIOR = FIELD[1:3]
        FIELD[:] = 0
        INTERIOR[:] = 5
        return [FIELD.sum()]
'''})
