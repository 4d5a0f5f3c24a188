#!/usr/bin/env python3
"""A solver fails half way, and its script goes on to tidy up, with a test that could have been about that. CONTROL=1: the script has `set -e`."""
from lib import CONTROL, Lab, defect, main, need, write


def case() -> None:
    with Lab(nodes=1) as lab:
        solver = write(lab.apps / "solver", "#!/bin/sh\necho first; exit 1\n", 0o755)
        write(lab.dir("a") / "k", f"#!/bin/sh\n{'set -e' * CONTROL}\n{solver}\nif [ -e scratch ]; then rm scratch; fi\n", 0o755)
        run = lab.sh("a", "gridspan run --tasks 1 --reduce concat -o out -- ./k")
        if run.returncode == 0:
            defect("exit 0 with half of the chunk")
        need("exited with code 1" in run.said, run.said)


main(case)
