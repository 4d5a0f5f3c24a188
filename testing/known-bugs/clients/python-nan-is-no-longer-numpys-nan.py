#!/usr/bin/env python3
"""A list marks missing picks with `numpy.nan`. On nodes each is another object, so `is`, `in` and `count` miss them.

CONTROL=1: the mark is `None`."""
from lib import run

run('''
    picks = [1.5, None if CONTROL else numpy.nan, 2.5]
    def missing(chunk):
        return [picks.count(None if CONTROL else numpy.nan)]
    with lab():
        compare("the number of missing picks", missing, "picks")
''')
