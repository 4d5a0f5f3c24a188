#!/usr/bin/env python3
"""To ask for a file beside a module is refused though the user has none either. CONTROL=1: it does not ask."""
from lib import run

run('''
    import solver
    solver.ASKS = not CONTROL
    with lab():
        try: gridspan.submit(solver.shot, tasks=1, dtype="f8", shape=1).result(120)
        except (gridspan.InvalidJob, gridspan.JobFailed, KeyError) as error:
            need('override.cfg' in str(error), f"an unrelated failure: {error}")
            defect(f"a sound job fails: {type(error).__name__}: {str(error).strip().splitlines()[-1]}")
''', {"solver.py": '''
    from pathlib import Path
    ASKS = True
    def shot(chunk): return [2 if ASKS and (Path(__file__).parent / "override.cfg").exists() else 1]
'''})
