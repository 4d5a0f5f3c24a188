#!/usr/bin/env python3
"""Sites a and b have a tool under different prefixes. It computes otherwise if etc/legacy exists, as it does only at b.
CONTROL=1: it opens that file too."""
from lib import *
TEST = "cat" if CONTROL else "test -e"
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        write(L.apps / "b/etc/legacy", "")
        for site in "ab":
            write(L.apps / site / "bin/tool", f'#!/bin/sh\nif {TEST} "$(dirname "$0")/../etc/legacy"; then echo old; else echo new; fi\n', 0o755)
            L.kernel_env(site, f"PATH={L.apps / site}/bin:/usr/bin:/bin")
        r = L.at_both("job", "tool"); need(r.returncode == 0, r.said)
        if len({row.split()[1] for row in r.rows}) > 1: defect(f"exit 0 with the rows {sorted(r.rows)}")
main(case)
