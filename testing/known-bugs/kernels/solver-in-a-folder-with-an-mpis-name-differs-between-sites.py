#!/usr/bin/env python3
"""An installation has its solver's builds in libexec/openmpi and libexec/mpich, at one path everywhere. Site b has an old version.
CONTROL=1: the kernel runs the build in libexec/mpich."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        builds = L.apps / "tool/libexec" / ("mpich" if CONTROL else "openmpi")
        write(builds / "solver", "#!/bin/sh\necho new\n", 0o755)
        L.own_copy("b", builds, {"solver": "#!/bin/sh\necho old\n"})
        judge_mix(L.at_both("job", f"{builds}/solver"), "the solver is taken for a part of the site's MPI")
main(case)
