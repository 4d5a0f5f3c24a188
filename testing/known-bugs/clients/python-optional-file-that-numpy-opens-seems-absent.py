#!/usr/bin/env python3
"""A module loads an optional table that lies beside it with numpy.loadtxt, and has a default if there is none.
CONTROL=1: the module opens the file itself, and is rightly refused."""
from lib import CONTROL, run

run('''
    import statics
    with lab():
        compare("an optional table", lambda chunk: statics.gains(), "gains.txt")
''', {"gains.txt": "2 3\n", "statics.py": f'''
    import numpy, pathlib
    def gains():
        try:
            return numpy.loadtxt({"open" * CONTROL}(pathlib.Path(__file__).with_name("gains.txt")))
        except OSError:
            return [1, 1]
'''})
