#!/usr/bin/env python3
"""J1, B3. The kernel is `solver | filter`. Once, the solver meets a passing error half way, says so and exits with 1.
CONTROL=1: the script has `set -o pipefail`."""
from lib import CONTROL, Lab, defect, main, write


def case():
    with Lab(nodes=1) as lab:
        write(lab.apps / "solver", f"""#!/bin/sh
echo $GRIDSPAN_CHUNK first
if [ $GRIDSPAN_CHUNK = 1 ] && [ ! -e {lab.shared}/once ]; then : >{lab.shared}/once; echo 'no licence' >&2; exit 1; fi
echo $GRIDSPAN_CHUNK second
""", 0o755)
        write(lab.dir("a") / "k", f"#!/bin/bash\nset -e{'o pipefail' * CONTROL}\n{lab.apps}/solver | cat\n", 0o755)
        lab.must("a", "gridspan run --tasks 3 --reduce concat -o out -- ./k")
        rows = (lab.dir("a") / "out").read_text().splitlines()
        if rows != [f"{chunk} {half}" for chunk in range(3) for half in ("first", "second")]:
            defect(f"exit 0 with the rows {rows}")


main(case)
