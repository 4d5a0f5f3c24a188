#!/usr/bin/env python3
"""Batches of whole traces fail a job if they do not divide a line of the cube. CONTROL=1: they do."""
from lib import run

run('''
    BATCH = 5 if CONTROL else 4
    def shot(chunk): return numpy.ones((BATCH, 7))
    with lab():
        try: gridspan.submit(shot, tasks=20 // BATCH, reduce="concat", dtype="f8", shape=(2, 10, 7)).result(120)
        except (gridspan.InvalidJob, gridspan.JobFailed, KeyError) as error:
            need('no part of' in str(error), f"an unrelated failure: {error}")
            defect(f"a sound job fails: {type(error).__name__}: {str(error).strip().splitlines()[-1]}")
''')
