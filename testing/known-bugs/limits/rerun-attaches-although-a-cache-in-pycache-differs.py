#!/usr/bin/env python3
"""The software keeps a compiled library in `__pycache__`, as cffi's verify() does. It was stale, so the user builds it again and runs the
job under its id. CONTROL=1: the folder is named `build`."""
from lib import *
def case():
    with Lab(nodes=1) as L:
        library = f"lib/{'build' if CONTROL else '__pycache__'}/step.so"
        build = lambda value: cc(L.dir("a") / "env" / library, f"int step() {{ return {value}; }}", "-shared", "-fPIC")
        write(L.dir("a") / "env/bin/solver", f"#!/usr/bin/python3\nimport ctypes, os\nprint(ctypes.CDLL(os.environ['GRIDSPAN_SOFTWARE'] + '/{library}').step())\n", 0o755)
        run = lambda id, out: f"gridspan run --id {id} --software env --tasks 1 --reduce concat -o {out} -- solver"
        build(1500); L.must("a", run("j", "first")); build(4500); r = L.sh("a", run("j", "second")); L.must("a", run("fresh", "fresh"))
        need((L.dir("a") / "fresh").read_text() == "4500\n", "a new id does not give the new value")
        if r.returncode: return need(r.returncode == 2 and "software" in r.said, r.said)
        if (got := (L.dir("a") / "second").read_text()) != "4500\n": defect(f"exit 0 with {got.strip()} under the used id, and 4500 under a new one")
main(case)
