#!/usr/bin/env python3
"""A sent package compiles a function with cache=True, from a constant of a broadcast file. The next job brings another file, and its
nodes go on with the old constant. It needs numba(). CONTROL=1: the function is not cached."""
from lib import *
NUMBA = os.environ["WORK_PARENT"] + "/numba"
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}, options=["--readable", NUMBA]) as L:
        write(L.dir("a") / "lib/solver.py", f"import numba\nfrom settings import GAIN\n@numba.njit(cache={not CONTROL})\ndef solve(): return GAIN\n")
        write(L.dir("a") / "k", "#!/usr/bin/python3\nimport os, sys\nsys.path += [sys.argv[1], os.path.dirname(sys.argv[2])]\n"
              "import solver\nprint(solver.solve())\n", 0o755)
        job = f"--tasks 2 --reduce concat -x PYTHONPATH={NUMBA} --broadcast lib=lib --broadcast settings=settings.py -- ./k {{lib}} {{settings}}"
        for gain in 2, 30:
            write(L.dir("a") / "settings.py", f"GAIN = {gain}\n")
            L.must("a", f"gridspan run -o out {job}")
        L.must("a", f"gridspan run --local -o local {job}")
        got, wanted = ((L.dir("a") / it).read_text().split() for it in ("out", "local"))
        need(wanted == ["30", "30"], wanted)
        if got != wanted: defect(f"exit 0 with {got}, where --local gives {wanted}")
main(case)
