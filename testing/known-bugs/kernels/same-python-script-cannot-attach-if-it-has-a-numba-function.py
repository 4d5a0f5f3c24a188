#!/usr/bin/env python3
"""A script with a function under numba.njit is run twice with one id. It needs numba(). CONTROL=1: the function is in a module."""
from lib import *
NUMBA = os.environ["WORK_PARENT"] + "/numba"
DOUBLE = "import numba\n@numba.njit\ndef double(x): return 2 * x\n"
def case():
    venv = os.environ["WHEEL_VENV"]
    with Lab(nodes={"a": 1, "b": 0, "c": 0}, options=["--readable", venv, "--readable", NUMBA]) as L:
        write(L.dir("a") / "solver.py", DOUBLE)
        write(L.dir("a") / "night.py", ("from solver import double\n" if CONTROL else DOUBLE) + "import gridspan\n"
              f"job = dict(id='night', tasks=1, dtype='f8', shape=1, software=False, env={{'PYTHONPATH': '{NUMBA}'}})\n"
              "assert gridspan.submit(lambda chunk: [double(1)], **job).result() == 2\n")
        line = f"PYTHONPATH={NUMBA} {venv}/bin/python night.py"
        L.must("a", line)
        r = L.sh("a", line)
        if r.returncode: need("different job" in r.said, r.said); defect(f"the same script is refused: {r.said.splitlines()[-1][:200]}")
main(case)
