#!/usr/bin/env python3
"""A module's function tries to load a table that the user lacks too, under a bare `except`. CONTROL=1: it is `except Exception`."""
from lib import *
run('''
    import solver
    with lab():
        try: got = gridspan.submit(solver.shot, tasks=1, reduce="concat", dtype="f8").result(120).tolist()
        except gridspan.JobFailed as error:
            need("gains.txt" in str(error), str(error))
            defect(str(error).strip().splitlines()[-1])
    need(got == [1], f"the job gives {got}")
''', {"solver.py": f'''
    import os, numpy
    def shot(chunk):
        try: return [numpy.loadtxt(os.path.join(os.path.dirname(__file__), "gains.txt"))]
        except{" Exception" if CONTROL else ""}: return [1]
'''})
