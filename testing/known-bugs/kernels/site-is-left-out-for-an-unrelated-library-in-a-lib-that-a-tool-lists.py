#!/usr/bin/env python3
"""A tool finds its library's release by a pattern in its prefix's `lib`. Site b's environment has one more package, which the tool
never uses. CONTROL=1: it has not."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for site in "ab":
            prefix = L.apps / site
            write(prefix / "lib/libwave.so.2", "new\n")
            write(prefix / "bin/tool", '#!/bin/sh\ncat "${0%/bin/tool}"/lib/libwave.so.*\n', 0o755)
            L.kernel_env(site, f"PATH={prefix}/bin:/usr/bin:/bin")
        if not CONTROL: write(L.apps / "b/lib/libpng.so.16", "pictures")
        r = L.at_both("job", "tool", tasks=12)
        need(r.returncode == 0, r.said)
        if r.rows != {"a new", "b new"}: defect(f"b computes nothing: {last(r.said, 400)}")
main(case)
