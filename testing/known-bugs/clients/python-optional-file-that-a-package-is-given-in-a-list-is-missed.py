#!/usr/bin/env python3
"""A module's function gives a package of plain Python a list of optional settings, which lie beside it. CONTROL=1: it gives the path alone."""
from lib import *
run('''
    import solver
    with lab(): compare("the file is missed with no refusal", solver.shot, "gains.toml")
''', {"gains.toml": "gain = 2\n", "solver.py": f'''
    import os, toml
    def shot(chunk):
        path = os.path.join(os.path.dirname(__file__), "gains.toml")
        try: return [toml.load({"path" if CONTROL else "[path]"})["gain"]]
        except FileNotFoundError: return [1]
'''})
