#!/usr/bin/env python3
"""The function draws from Python's generator, which nobody has seeded, so each kernel must get numbers of its own, not the program's next.
CONTROL=1: the script names another format."""
from lib import *
def case():
    try: python_job(f'''
        from random import random
        FORMAT = "{"sac" if CONTROL else "mseed"}"
        def shot(chunk): return [random()]
    ''', refusal="no refusal is right")
    except Defect: return
    defect("every kernel starts from the state of the program's unseeded generator")
main(case)
