#!/usr/bin/env python3
"""To repeat an earlier run, a program restores the state that Python's generator had as that run began. Nodes draw other numbers.
CONTROL=1: the earlier run had drawn a number before it saved the state."""
from lib import run

run('''
    from random import Random, random, setstate
    earlier = Random()
    if CONTROL: earlier.random()
    setstate(earlier.getstate())
    with lab():
        compare("a restored state", lambda chunk: [random()], "random")
''')
