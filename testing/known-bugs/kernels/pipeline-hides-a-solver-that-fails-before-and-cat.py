#!/usr/bin/env python3
"""A solver writes a file, which `&& cat` gives to a filter. It fails, and so does that part of the pipeline.
CONTROL=1: the solver writes to the pipe."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        cc(L.apps / "solver", '#include <stdio.h>\nint main(void) { puts("half"); fputs("diverged", stderr); return 1; }')
        write(L.dir("a") / "kernel", f"#!/bin/bash\ncd {L.apps}\n" + ("set -e\n{ echo header; ./solver " + ("" if CONTROL else ">$TMPDIR/image ") + "&& cat $TMPDIR/image; } | sort\n"), 0o755)
        r = L.sh("a", "gridspan run --tasks 2 --reduce concat -o out -- ./kernel")
        if r.returncode == 0: defect(f"exit 0 with {(L.dir('a') / 'out').read_text().split()}, though the solver failed on every chunk")
        need("exited with code 1" in r.said, r.said)
main(case)
