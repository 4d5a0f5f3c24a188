#!/usr/bin/env python3
"""A module's function takes its gain from an optional HDF5 file beside it. CONTROL=1: it gives h5py a file that Python has opened."""
from lib import *
run('''
    import h5py, solver
    with h5py.File("gains.h5", "w") as file: file["gain"] = 2
    with lab(): compare("the file is missed with no refusal", solver.shot, "gains.h5")
''', {"solver.py": f'''
    import os, h5py
    def shot(chunk):
        path = os.path.join(os.path.dirname(__file__), "gains.h5")
        try: return [h5py.File({'open(path, "rb")' if CONTROL else "path"})["gain"][()]]
        except FileNotFoundError: return [1]
'''})
