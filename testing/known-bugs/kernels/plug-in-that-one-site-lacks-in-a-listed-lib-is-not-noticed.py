#!/usr/bin/env python3
"""Each site has the solver under a prefix of its own. It lists its `lib` for plug-ins, and site b lacks one.
CONTROL=1: they are in `lib/plugins`."""
from lib import *
def case():
    folder = "lib/plugins" if CONTROL else "lib"
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for site in "ab":
            write(L.apps / site / "bin/solver", f'#!/bin/sh\ncase $(ls ${{0%/bin/*}}/{folder}) in *tti.plugin*) echo new;; *) echo old;; esac\n', 0o755)
            write(L.apps / site / folder / "iso.plugin", "iso")
            L.kernel_env(site, f"PATH={L.apps / site}/bin:/usr/bin:/bin")
        write(L.apps / "a" / folder / "tti.plugin", "tti")
        judge_mix(L.at_both("job", "solver", tasks=8), "site b has computed without the plug-in")
main(case)
