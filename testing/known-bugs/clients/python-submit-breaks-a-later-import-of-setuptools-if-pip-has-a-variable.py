#!/usr/bin/env python3
"""The shell exports PIP_NO_INPUT. The program submits a job and then imports setuptools, as packages that compile code do.
CONTROL=1: the variable has another name."""
from lib import CONTROL, run

run('''
    gridspan.submit(lambda chunk: [1], tasks=1, dtype="f8", shape=1, local=True).result(100)
    try:
        import setuptools
    except AssertionError as error:
        defect(f"`import setuptools` fails after a job: {error!r}")
''', env={"OUR_NO_INPUT" if CONTROL else "PIP_NO_INPUT": "1"})
