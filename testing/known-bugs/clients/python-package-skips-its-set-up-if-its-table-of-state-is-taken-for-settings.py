#!/usr/bin/env python3
"""A package makes a table of state at its first use, and notes there that it has loaded its weights. The user's code happens to have the
word `loaded`. CONTROL=1: it has another."""
from lib import CONTROL, run

run(f'''
    sys.path.insert(0, os.path.abspath("site-packages"))
    import stencils
    {"first" if CONTROL else "loaded"} = stencils.solve()
    with lab():
        compare("a package's state", lambda chunk: stencils.solve(), "stencils")
''', {"site-packages/stencils.py": '''
    import threading, numpy
    _local = threading.local()
    _weights = numpy.zeros(3)
    def _state():
        if not hasattr(_local, "state"):
            _local.state = {"loaded": False}
        return _local.state
    def solve():
        if not _state()["loaded"]:
            _weights[:] = 1, -2, 1
            _state()["loaded"] = True
        return _weights
'''})
