#!/usr/bin/env python3
"""A lone module uses HERE / "data" / "gain.txt" if that exists, as it does. CONTROL=1: it writes HERE / "data/gain.txt"."""
from lib import *
PATH = '"data/gain.txt"' if CONTROL else '"data" / "gain.txt"'
run('''
    import solver
    with lab(): compare("a file beside the module seems absent", solver.shot, "gain.txt")
''', {"data/gain.txt": "2.5", "solver.py": f'''
    from pathlib import Path
    def shot(chunk):
        file = Path(__file__).parent / {PATH}
        return [float(file.read_text()) if file.exists() else 1.0]
'''})
