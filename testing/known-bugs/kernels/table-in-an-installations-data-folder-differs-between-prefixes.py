#!/usr/bin/env python3
"""Sites a and b have a tool on their PATH, under different prefixes. It reads PREFIX/data/table, of which b has an old one.
CONTROL=1: the folder is named share."""
from lib import *
TABLE = "share/table" if CONTROL else "data/table"
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for site, version in ("a", "new"), ("b", "old"):
            write(L.apps / site / "bin/tool", f'#!/bin/sh\ncat "$(dirname "$0")/../{TABLE}"\n', 0o755)
            write(L.apps / site / TABLE, version + "\n")
            L.kernel_env(site, f"PATH={L.apps / site}/bin:/usr/bin:/bin")
        judge_mix(L.at_both("job", "tool"), f"an installation's {TABLE} is not compared")
main(case)
