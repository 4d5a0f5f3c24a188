#!/usr/bin/env python3
"""A module that opens a log in /tmp is refused, though a node has its own /tmp. CONTROL=1: a relative path."""
from lib import run

run('''
    import atexit, pathlib
    log = f"{'' if CONTROL else '/tmp/'}solver-{os.urandom(8).hex()}.log"
    pathlib.Path("solver.py").write_text(f"import logging; logging.basicConfig(filename={log!r}){os.linesep}def shot(chunk): return [1]")
    import solver
    atexit.register(os.remove, log)
    with lab():
        try: gridspan.submit(solver.shot, tasks=1, dtype="f8", shape=1).result(120)
        except (gridspan.InvalidJob, gridspan.JobFailed, KeyError) as error:
            need('may not change' in str(error), f"an unrelated failure: {error}")
            defect(f"a sound job fails: {type(error).__name__}: {str(error).strip().splitlines()[-1]}")
''')
