#!/usr/bin/env python3
"""Sites a and b have a viewer and a tool on their PATH, under different prefixes. Each has an etc/defaults, and b's tool has an old one.
CONTROL=1: the viewer has none."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for site, version in ("a", "new"), ("b", "old"):
            viewer, tool = L.apps / site / "viewer", L.apps / site / "tool"
            write(viewer / "bin/viewer", "#!/bin/sh\n", 0o755)
            if not CONTROL: write(viewer / "etc/defaults", "grey\n")
            write(tool / "bin/tool", '#!/bin/sh\ncat "$(dirname "$0")/../etc/defaults"\n', 0o755); write(tool / "etc/defaults", version + "\n")
            L.kernel_env(site, f"PATH={viewer}/bin:{tool}/bin:/usr/bin:/bin")
        judge_mix(L.at_both("job", "tool"), "the tool's settings are not compared")
main(case)
