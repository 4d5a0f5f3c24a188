#!/usr/bin/env python3
"""The script gives a package a plain setting by name. The function uses that package only through another, as xarray uses pandas.
Both are installed where kernels have them. CONTROL=1: the function refers to both."""
from lib import CONTROL, run

run(f'''
    installed = os.path.abspath("site-packages")
    sys.path.insert(0, installed)
    import stencils, waves
    stencils.ORDER = 8
    def shot(chunk):
        return {"stencils and " * CONTROL}waves.solve()
    try:
        got = gridspan.submit(shot, tasks=1, reduce="concat", dtype="i8", env={{"PYTHONPATH": installed}}, local=True).result(100).tolist()
    except gridspan.GridspanError as error:
        need("ORDER" in str(error), error)
    else:
        if got != shot(None): defect(f"the job gives {{got}}, and a direct call {{shot(None)}}")
''', {"site-packages/stencils.py": "ORDER = 2\n", "site-packages/waves.py": '''
    import stencils
    def solve():
        return [stencils.ORDER]
'''})
