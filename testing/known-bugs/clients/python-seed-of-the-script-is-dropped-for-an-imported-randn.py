#!/usr/bin/env python3
"""The script's seed no longer reaches `randn`, nor a frozen SciPy distribution. CONTROL=1: the function seeds."""
from lib import run

run('''
    from numpy.random import randn
    numpy.random.seed(1)
    def shot(chunk):
        if CONTROL: numpy.random.seed(1)
        return randn(2)
    with lab(): compare("seeded noise", shot, "seed|randn|generator")
''')
