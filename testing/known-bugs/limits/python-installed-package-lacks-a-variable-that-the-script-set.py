#!/usr/bin/env python3
"""The script sets a variable that an installed package reads. CONTROL=1: the function reads it itself, and is rightly refused."""
from lib import *
def case():
    python_job(f'''
        os.environ["STENCIL_ORDER"] = "8"
        import stencils
        def shot(chunk): return [{'float(os.environ.get("STENCIL_ORDER", 2))' if CONTROL else "stencils.order()"}]
    ''', packages={"stencils": 'import os\ndef order(): return float(os.environ.get("STENCIL_ORDER", 2))'}, refusal="STENCIL_ORDER")
main(case)
