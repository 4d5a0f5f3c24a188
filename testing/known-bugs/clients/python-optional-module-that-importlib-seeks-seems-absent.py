#!/usr/bin/env python3
"""A module asks importlib for optional local settings, by a name that it writes out. CONTROL=1: it uses an import statement."""
from lib import CONTROL, run

run('''
    import solver
    with lab():
        compare("optional settings", lambda chunk: solver.gain(), "local_settings")
''', {"local_settings.py": "GAIN = 2\n", "solver.py": f'''
    import importlib
    def gain():
        try:
            {"import local_settings" if CONTROL else "local_settings = importlib.import_module('local_settings')"}
        except ImportError:
            return [1]
        return [local_settings.GAIN]
'''})
