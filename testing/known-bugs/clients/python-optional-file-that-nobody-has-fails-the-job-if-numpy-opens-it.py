#!/usr/bin/env python3
"""A module falls back to a default if an optional file beside it is absent, as it is on the user's machine too. It catches IOError,
or has NumPy look for a library. CONTROL=1: it catches OSError, and looks for no library."""
from lib import CONTROL, run

run('''
    import tables
    seen = []
    with lab():
        for function in [tables.gain] if CONTROL else [tables.gain_or_one, tables.speed]:
            try: need(gridspan.submit(function, tasks=1, reduce="concat", dtype="f8").result(100).tolist() == function(None), "a wrong result")
            except gridspan.JobFailed as error: need("not sent to the nodes" in str(error), error); seen.append(function.__name__)
    if seen: defect(f"sound jobs fail for a file that exists nowhere: {seen}")
''', {"tables.py": f'''
    import os, numpy
    HERE = os.path.dirname(__file__)
    def {"gain" if CONTROL else "gain_or_one"}(chunk):
        try: return [float(numpy.loadtxt(os.path.join(HERE, "gain.txt")))]
        except {"OSError" if CONTROL else "IOError"}: return [1.0]
    def speed(chunk):
        try: return [float(numpy.ctypeslib.load_library("libfast", HERE).speed())]
        except Exception: return [1.0]
'''})
