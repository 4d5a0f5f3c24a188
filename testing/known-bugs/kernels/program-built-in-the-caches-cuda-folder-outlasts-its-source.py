#!/usr/bin/env python3
"""A kernel builds its broadcast source once, in $GRIDSPAN_CACHE/cuda. The next job brings another source. CONTROL=1: it builds in gpu."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        write(L.dir("a") / "k", f"""#!/bin/sh -e
build=$GRIDSPAN_CACHE/{"gpu" if CONTROL else "cuda"}
[ -x $build/solver ] || install -D $1 $build/solver
$build/solver
""", 0o755)
        for version in "old", "new":
            write(L.dir("a") / "source", f"#!/bin/sh\necho {version}\n")
            rows = L.must("a", "gridspan run --tasks 2 -b source=source --reduce concat -o /dev/stdout -- ./k {source}").stdout.split()
            if rows != [version] * 2: defect(f"exit 0, and the {version} source gives {rows}")
main(case)
