#!/usr/bin/env python3
"""A package that brings its own MPI lies under different prefixes. It reads PREFIX/data/table, of which site b has an old one.
CONTROL=1: it has no bin/mpiexec."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for site, version in ("a", "new"), ("b", "old"):
            write(L.apps / site / "bin/tool", '#!/bin/sh\ncat "$(dirname "$0")/../data/table"\n', 0o755)
            write(L.apps / site / "data/table", version + "\n")
            if not CONTROL: write(L.apps / site / "bin/mpiexec", "#!/bin/sh\n", 0o755)
            L.kernel_env(site, f"PATH={L.apps / site}/bin:/usr/bin:/bin")
        judge_mix(L.at_both("job", "tool", tasks=12), "the table is not compared")
main(case)
