#!/usr/bin/env python3
"""A script sets SOLVER_CONFIG_DIR, by which an installed package chooses its settings. CONTROL=1: the variable is SOLVER_SETTINGS."""
from lib import *
NAME = "SOLVER_SETTINGS" if CONTROL else "SOLVER_CONFIG_DIR"
run(f'''
    sys.path.insert(0, os.path.abspath("site-packages"))
    os.environ["{NAME}"] = "/opt/settings/marine"
    import solver
    def shot(chunk): return [solver.velocity()]
    with lab(): compare("the package takes its default", shot, "{NAME}")
''', {"site-packages/solver/__init__.py": f'''
    import os
    def velocity(): return 1500 if os.environ.get("{NAME}", "land").endswith("marine") else 3000
''', "site-packages/solver-1.dist-info/METADATA": "Name: solver\nVersion: 1\n", "site-packages/solver-1.dist-info/RECORD": "solver/__init__.py,,\n"})
