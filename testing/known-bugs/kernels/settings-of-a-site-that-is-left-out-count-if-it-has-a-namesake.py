#!/usr/bin/env python3
"""Sites a and b have a tool under different prefixes, and b's etc/settings is old. Another package, earlier on b's PATH, has a file
of that name too. The run says that b is left out, and saves b's chunks. CONTROL=1: that package's file has another name."""
from lib import *
TOOL = '#!/bin/sh\ncat "$(dirname "$0")/../etc/settings"\n'
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        write(L.apps / "other/bin/other", "#!/bin/sh\n", 0o755)
        write(L.apps / "other/etc" / ("options" if CONTROL else "settings"), "other\n")
        for site, version, earlier in ("a", "new", ""), ("b", "old", f"{L.apps}/other/bin:"):
            write(L.apps / site / "bin/tool", TOOL, 0o755); write(L.apps / site / "etc/settings", version + "\n")
            L.kernel_env(site, f"PATH={earlier}{L.apps / site}/bin:/usr/bin:/bin")
        r = L.at_both("job", "tool", tasks=12)
        judge_mix(r, f"the settings were not compared (b is said to be left out: {r.left_out})")
main(case)
