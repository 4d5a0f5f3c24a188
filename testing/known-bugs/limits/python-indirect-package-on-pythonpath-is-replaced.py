#!/usr/bin/env python3
"""Version 2 of `tables` is first on PYTHONPATH, as after `module load`, and only the installed `solver` imports it.
CONTROL=1: the function imports it too."""
from lib import *
def case():
    python_job(f'''
        import solver
        def shot(chunk):
            {"import tables" if CONTROL else ""}
            return [solver.velocity()]
    ''', files={"tables": "def water(): return 1480"},
        packages={"tables": "def water(): return 1500", "solver": "import tables\ndef velocity(): return tables.water()"}, refusal="tables")
main(case)
