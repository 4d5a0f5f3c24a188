#!/usr/bin/env python3
"""An initializer adds two digits to `decimal`'s precision. The same warm job is submitted three times. CONTROL=1: it is not warm."""
from lib import *
run('''
    import decimal
    def widen(): decimal.getcontext().prec += 2
    def shot(chunk): return [len(str(1 / decimal.Decimal(3)))]
    with lab():
        job = dict(tasks=1, reduce="concat", dtype="i8", initializer=widen, warm=not CONTROL)
        got = [gridspan.submit(shot, **job).result(60).item() for _ in range(3)]
    if len(set(got)) > 1: defect(f"one job gives {got} in turn")
''')
