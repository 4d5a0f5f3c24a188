#!/usr/bin/env python3
"""The script makes warnings errors, and its function leaves out a shot whose logarithm warns. On nodes the shot counts.
CONTROL=1: it asks the same of numpy.seterr."""
from lib import CONTROL, run

run(f'''
    import warnings
    {"numpy.seterr(divide='raise')" if CONTROL else "warnings.simplefilter('error')"}
    def shot(chunk):
        try:
            return numpy.log([0.0, 1.0]).clip(-99)
        except (RuntimeWarning, FloatingPointError):
            return [0, 0]
    with lab():
        compare("a filter of warnings", shot, "warnings")
''')
