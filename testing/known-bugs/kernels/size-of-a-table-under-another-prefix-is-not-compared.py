#!/usr/bin/env python3
"""Each site has the solver under a prefix of its own. It takes its number of layers from the size of a table in `share`, which is longer
at site b. CONTROL=1: it opens the table to count them."""
from lib import *
def case():
    size = "wc -c <" if CONTROL else "stat -c %s "
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for site, layers in ("a", 4), ("b", 6):
            write(L.apps / site / "bin/solver", f'#!/bin/sh\ncase $({size}${{0%/bin/*}}/share/layers) in 4) echo new;; *) echo old;; esac\n', 0o755)
            write(L.apps / site / "share/layers", "1" * layers)
            L.kernel_env(site, f"PATH={L.apps / site}/bin:/usr/bin:/bin")
        judge_mix(L.at_both("job", "solver", tasks=8), "the sites have used different numbers of layers")
main(case)
