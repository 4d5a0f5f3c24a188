#!/usr/bin/env python3
"""A tool reads PREFIX/etc/settings if that is there, and site b's prefix lacks it. Another package, later on both sites' PATH, has a
file of that name. CONTROL=1: that package's file has another name."""
from lib import *
TOOL = '#!/bin/sh\ncd "$(dirname "$0")/.."\nif [ -e etc/settings ]; then cat etc/settings; else echo old; fi\n'
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        write(L.apps / "other/bin/other", "#!/bin/sh\n", 0o755)
        write(L.apps / "other/etc" / ("options" if CONTROL else "settings"), "other\n")
        write(L.apps / "a/etc/settings", "new\n")
        for site in "ab":
            write(L.apps / site / "bin/tool", TOOL, 0o755); write(L.apps / site / "etc/README", "")
            L.kernel_env(site, f"PATH={L.apps / site}/bin:{L.apps}/other/bin:/usr/bin:/bin")
        judge_mix(L.at_both("job", "tool", tasks=12), "b lacks the settings")
main(case)
