#!/usr/bin/env python3
"""Under set -e, a loop or a function before the end of a pipeline stops at a failure, and part of the chunk counts. So it does if a
program's input is missing, or timeout kills it. CONTROL=1: the failing solver writes to the pipe itself."""
from lib import *
def run(L, name, text):
    write(L.dir("a") / name, text, 0o755)
    r = L.sh("a", f"gridspan run --tasks 2 --reduce concat -o {name}.out -- ./{name}")
    r.rows = (L.dir("a") / f"{name}.out").read_text().split() if r.returncode == 0 else None
    return r
SOLVER = '#!/bin/sh\necho shot$1\n[ $1 != slow ] || sleep 20\n[ $1 != 2 ]\n'
FORMS = {
    "scratch": "for shot in 1 2 3; do solver $shot >image; cat image; done | sort",
    "variable": "for shot in 1 2 3; do image=$(solver $shot); echo $image; done | sort",
    "input": "solver 1; solver 3 <missing.su | sort",
    "timeout": "timeout -s KILL 1 solver slow | sort",
    "find": "find /etc/passwd -exec sh -c 'solver 2' {} + | sort",
    "head": "{ solver 1; solver 2; } | head -n -1",
}
def case():
    seen = []
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        write(L.apps / "solver", SOLVER, 0o755)
        forms = {"direct": "for shot in 1 2 3; do solver $shot; done | sort"} if CONTROL else FORMS
        for name, line in forms.items():
            r = run(L, name, f"#!/bin/sh\nset -e\nPATH={L.apps}:$PATH\n{line}\n")
            if r.returncode == 0: seen.append(f"{name} {r.rows}")
            else: need("pipeline" in r.said, r.said)
    if seen: defect(f"exit 0 with part of each chunk: {'; '.join(seen)}")
main(case)
