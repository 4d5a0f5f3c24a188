#!/usr/bin/env python3
"""A script that seeds nothing has `from random import random`, and each task draws a number. CONTROL=1: it imports NumPy's."""
from lib import *
run(f'''
    from {"numpy.random" if CONTROL else "random"} import random
    def draw(chunk):
        time.sleep(.5)
        return [random()]
    with lab(): drawn = gridspan.submit(draw, tasks=12, reduce="concat", dtype="f8").result(100).tolist()
    if len(set(drawn)) < 12: defect(f"12 tasks have drawn only {{len(set(drawn))}} different numbers")
''')
