#!/usr/bin/env python3
"""A module has values that differ at every import, and so are not sent. `is` and `match` look at their stand-ins, and take
another branch than a direct call, with no refusal.

CONTROL=1: the values are constants."""
from lib import CONTROL, run

run('''
    import solver
    with lab():
        compare("`seed is SEED`", solver.has_default, "SEED|seed")
        compare("`case [*_]`", solver.has_several, "SEEDS")
''', {"solver.py": f'''
    import os, time
    SEED = {"7" if CONTROL else "time.time_ns()"}
    SEEDS = (0,) * {"7" if CONTROL else "(os.getpid() % 5000)"}
    def has_default(chunk, seed=SEED):
        return [seed is SEED]
    def has_several(chunk):
        match SEEDS:
            case [*_]:
                return [1]
        return [0]
'''})
