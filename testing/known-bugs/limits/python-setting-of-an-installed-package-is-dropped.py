#!/usr/bin/env python3
"""The program calls an installed package's `configure(order=8)` before it submits. CONTROL=1: the function makes that call."""
from lib import *
def case():
    python_job(f'''
        import stencils
        stencils.configure(order=8)
        def shot(chunk):
            {"stencils.configure(order=8)" if CONTROL else ""}
            return [stencils.width()]
    ''', packages={"stencils": '''
        _settings = {"order": 2}
        def configure(**settings): _settings.update(settings)
        def width(): return _settings["order"] + 1
    '''}, refusal="stencils")
main(case)
