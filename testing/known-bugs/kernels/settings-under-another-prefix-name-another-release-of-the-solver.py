#!/usr/bin/env python3
"""Both sites have two releases of a solver. A tool's settings name .../solver-2.0/bin/solver at site a and .../solver-1.0/bin/solver
at b, whose prefix is another. CONTROL=1: the solvers do not lie in a folder named bin."""
from lib import *
SOLVER = "solver" if CONTROL else "bin/solver"
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for site, release, version in ("a", "2.0", "new"), ("b", "1.0", "old"):
            solver = write(L.apps / f"solver-{release}" / SOLVER, f"#!/bin/sh\necho {version}\n", 0o755)
            write(L.apps / site / "bin/tool", '#!/bin/sh\n. "$(dirname "$0")/../etc/settings"\nexec $SOLVER\n', 0o755)
            write(L.apps / site / "etc/settings", f"SOLVER={solver}\n")
            L.kernel_env(site, f"PATH={L.apps / site}/bin:/usr/bin:/bin")
        judge_mix(L.at_both("job", "tool", tasks=12), "two releases of the solver have computed")
main(case)
