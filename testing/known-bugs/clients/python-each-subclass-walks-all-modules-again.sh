#!/bin/bash
# A module has 20,000 small objects, and a base class with __init_subclass__. The script has 40 subclasses of it.
# The job must not take far longer than one without them. CONTROL=1: the base class has no hook.
# PYTHON names an interpreter that has the gridspan wheel installed.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >solver.py <<END
class Base:
    if not $CONTROL:
        def __init_subclass__(cls): pass
class Cell:
    def __init__(self, index): self.index = index
CELLS = [Cell(index) for index in range(20000)]
END
cat >job.py <<END
import gridspan, solver, time
def seconds(count):
    kinds = [type(f"Kind{index}", (solver.Base,), {}) for index in range(count)]
    began = time.time()
    try: gridspan.submit(lambda chunk: [len(kinds), len(solver.CELLS)], tasks=1, dtype="f8", shape=2).result(50)
    except TimeoutError: pass
    return time.time() - began
seconds(0)
without, with_them = seconds(0), seconds(40)
print("slow" if with_them > 3 * without + 8 else "quick", f"{with_them:.0f} s with 40 subclasses, {without:.0f} s with none")
END
said=$(timeout 120 "$PYTHON" job.py 2>&1 | tail -1); echo "$said" >&2
case $said in quick*) holds ;; slow*) defect "$said" ;; *) broken "$said" ;; esac
