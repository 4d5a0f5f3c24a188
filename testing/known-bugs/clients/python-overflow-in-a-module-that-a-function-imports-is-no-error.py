#!/usr/bin/env python3
"""The program makes NumPy's warnings errors. Its function imports a module that overflows as it makes a table, and then takes another way.
CONTROL=1: the overflow is in a function of that module."""
from lib import *
run('''
    import warnings
    warnings.simplefilter("error", RuntimeWarning)
    def shot(chunk):
        try:
            import tables
            return [tables.gain()]
        except RuntimeWarning: return [1]
    with lab(): compare("the warning is no error on the nodes", shot, "RuntimeWarning")
''', {"tables.py": "import numpy\ndef gain(): return numpy.float64(1e308) * 10\n" if CONTROL else "import numpy\nGAIN = numpy.float64(1e308) * 10\ndef gain(): return GAIN\n"})
