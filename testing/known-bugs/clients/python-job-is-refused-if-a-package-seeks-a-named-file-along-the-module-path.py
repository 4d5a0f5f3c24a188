#!/usr/bin/env python3
"""A package is given a table's name, and seeks it in each folder of sys.path. The user has no such file, and the package has a default.
The user's module mentions __file__. CONTROL=1: it does not."""
from lib import CONTROL, run

run('''
    sys.path.append(os.path.abspath("site-packages"))
    import survey
    with lab():
        try:
            got = gridspan.submit(survey.solve, tasks=1, dtype="f8", shape=1).result(100)
        except (gridspan.InvalidJob, gridspan.JobFailed) as error:
            need("gains.txt" in str(error), error)
            defect(str(error).strip().splitlines()[-1])
    need(got[0] == 7, got)
''', {"site-packages/tables.py": '''
    import os, sys
    def load(name):
        for folder in sys.path:
            if os.path.exists(path := os.path.join(folder, name)):
                with open(path) as file:
                    return float(file.read())
        return 7
''', "survey.py": f'''
    import os, tables
    NAME = os.path.basename({'"survey.py"' if CONTROL else "__file__"})
    def solve(chunk):
        return [tables.load("gains.txt")]
'''})
