#!/usr/bin/env python3
"""A kernel hands os.fspath to a pool of processes. The user's module mentions __file__. CONTROL=1: it does not."""
from lib import CONTROL, run

run('''
    import survey
    try:
        gridspan.submit(survey.solve, tasks=1, dtype="f8", shape=1, local=True).result(100)
    except gridspan.JobFailed as error:
        need("fspath" in str(error), error)
        defect(str(error).strip().splitlines()[-1])
''', {"survey.py": f'''
    import multiprocessing, os
    NAME = os.path.basename({'"survey.py"' if CONTROL else "__file__"})
    def solve(chunk):
        with multiprocessing.Pool(1) as pool:
            return [len(pool.map(os.fspath, ["a"]))]
'''})
