#!/usr/bin/env python3
"""A kernel with `set -eo pipefail` starts a program that is not installed: through `find -exec`, or Perl's `system`. CONTROL=1: through `xargs` or awk."""
from lib import *
WAYS = ["echo | xargs no-solver || true", """awk 'BEGIN { system("no-solver") }'"""] if CONTROL else [
    r"find . -maxdepth 0 -exec no-solver {} \;", """perl -e 'system("no-solver shot")'"""]
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        def counts(way):
            write(L.dir("a") / "k", f"#!/bin/bash\nset -eo pipefail\necho header\n{way}\n", 0o755)
            r = L.sh("a", "gridspan run --tasks 1 --reduce concat -o out -- ./k")
            need(r.returncode == 0 or "--allow-missing-programs" in r.said, r.said)
            return r.returncode == 0
        if wrong := [way.split()[0] for way in WAYS if counts(way)]: defect(f"exit 0 with only the header, behind {' and '.join(wrong)}")
main(case)
