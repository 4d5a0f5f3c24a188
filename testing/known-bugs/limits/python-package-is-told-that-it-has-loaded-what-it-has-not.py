#!/usr/bin/env python3
"""A package skips its set-up if it has that order already. The function sets the package up itself, and so has the program.
CONTROL=1: only the function does."""
from lib import *
def case():
    python_job(f'''
        import stencils
        {"" if CONTROL else "stencils.prepare(8)"}
        def shot(chunk):
            stencils.prepare(8)
            return [stencils.width()]
    ''', packages={"stencils": '''
        import numpy
        _order, _weights = 2, numpy.ones(3)
        def prepare(order):
            global _order, _weights
            if order != _order:
                _weights = numpy.ones(order + 1)
                _order = order
        def width(): return len(_weights)
    '''}, refusal="stencils")
main(case)
