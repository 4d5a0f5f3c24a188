#!/usr/bin/env python3
"""Sites a and b have a tool under different prefixes. Its awk script in libexec picks rows by a pattern, which b's version has wrong.
CONTROL=1: the script compares a field with a string instead."""
from lib import *
TOOL = '#!/bin/sh\nprintf "new\\nold\\n" | awk -f "$(dirname "$0")/../libexec/pick.awk"\n'
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for site, row in ("a", "new"), ("b", "old"):
            write(L.apps / site / "bin/tool", TOOL, 0o755)
            write(L.apps / site / "libexec/pick.awk", (f'$1 == "{row}"' if CONTROL else f"/{row}/") + " { print }\n")
            L.kernel_env(site, f"PATH={L.apps / site}/bin:/usr/bin:/bin")
        judge_mix(L.at_both("job", "tool"), "a pattern between slashes is taken for an absolute path, and is not compared")
main(case)
