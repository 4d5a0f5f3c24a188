#!/usr/bin/env python3
"""A package in src/ uses the project's gain.txt if that exists, as it does. CONTROL=1: the file lies in src/."""
from lib import *
run('''
    sys.path.insert(0, os.path.abspath("src"))
    import solver
    with lab(): compare("the project's file seems absent", solver.shot, "gain.txt")
''', {"src/gain.txt" if CONTROL else "gain.txt": "2.5", "src/solver/__init__.py": f'''
    from pathlib import Path
    def shot(chunk):
        file = Path(__file__).parents[{1 if CONTROL else 2}] / "gain.txt"
        return [float(file.read_text()) if file.exists() else 1.0]
'''})
