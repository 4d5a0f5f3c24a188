#!/usr/bin/env python3
"""Two Python jobs with warm=True. Between them a package that the kernel imports is upgraded on the nodes. CONTROL=1: warm=False.
PYTHON names an interpreter that has the gridspan package, in a folder that the lab's nodes may read (READABLE, if it is not a system folder)."""
from lib import *
PROGRAM = """
import gridspan, sys
def kernel(chunk):
    import sys, importlib, numpy
    sys.dont_write_bytecode = True; sys.path.append(chunk_path)
    return numpy.array([importlib.import_module("sol" + "ver").VERSION], "i8")
chunk_path = sys.argv[1]
def run(): return int(gridspan.submit(kernel, tasks=12, dtype="i8", shape=(1,), warm=sys.argv[2] == "warm", software=False).result()[0])
first = run(); open(chunk_path + "/solver.py", "w").write("VERSION = 100\\n"); print(first, run())
"""
def case():
    python = need(os.environ.get("PYTHON"), "set PYTHON")
    with Lab(options=[w for p in os.environ.get("READABLE", "").split() for w in ("--readable", p)]) as L:
        write(L.apps / "python/solver.py", "VERSION = 1\n"); write(L.dir("a") / "optimise.py", PROGRAM)
        r = L.sh("a", f"{python} optimise.py {L.apps}/python {'cold' if CONTROL else 'warm'}", t=100); need(r.stdout.startswith("12 "), r.said)
        if r.stdout.split() != ["12", "1200"]: defect(f"after the upgrade the job returns {r.stdout.split()[1]}, where a fresh kernel gives 1200")
main(case)
