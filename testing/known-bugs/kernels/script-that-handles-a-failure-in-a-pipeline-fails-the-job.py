#!/usr/bin/env python3
"""Sound scripts that decide about a failure themselves: a loop with a fallback that ends with a false test, a loop that filters
with a program's status, and a helper with pipefail that changes its folder. CONTROL=1: the loops end with true, and the helper stays."""
from lib import *
def run(L, name, text):
    write(L.dir("a") / name, text, 0o755)
    r = L.sh("a", f"gridspan run --tasks 2 --reduce concat -o {name}.out -- ./{name}")
    r.rows = (L.dir("a") / f"{name}.out").read_text().split() if r.returncode == 0 else None
    return r
END = "; true" if CONTROL else ""
FORMS = {
    "fallback": (f"for shot in 2 3; do {{ solver $shot || echo none; }}; [ $shot = 2 ] && echo weak{END}; done | sort", "none shot3 weak"),
    "filter": (f"for shot in 1 9; do awk -v n=$shot 'BEGIN {{ exit n > 5 }}' && echo $shot{END}; done | sort", "1"),
    "helper": (f"cat >step <<END\nset -eo pipefail\nmkdir work; {'' if CONTROL else 'cd work'}\nsolver 2 | sort || echo none\nEND\nbash step", "none"),
}
def case():
    seen = []
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        write(L.apps / "solver", '#!/bin/sh\n[ $1 != 2 ] && echo shot$1\n', 0o755)
        for name, (line, rows) in FORMS.items():
            r = run(L, name, f"#!/bin/sh\nset -e\nPATH={L.apps}:$PATH\n{line}\n")
            if r.returncode: need("pipeline" in r.said, r.said); seen.append(name)
            else: need(r.rows == rows.split() * 2, r.rows)
    if seen: defect(f"sound jobs fail, since a pipeline is said to hide a failure: {', '.join(seen)}")
main(case)
