#!/usr/bin/env python3
"""Sites a and b have a tool under different prefixes. It reads all of etc/conf.d, and b lacks one of those files.
CONTROL=1: it asks for each by name."""
from lib import *
FILES = "10-base 20-fix" if CONTROL else "*"
TOOL = f'#!/bin/sh\ncd "$(dirname "$0")/../etc/conf.d"\nfor file in {FILES}; do [ ! -e $file ] || . ./$file; done\necho $version\n'
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        write(L.apps / "a/etc/conf.d/20-fix", "version=new\n")
        for site in "ab":
            write(L.apps / site / "bin/tool", TOOL, 0o755); write(L.apps / site / "etc/conf.d/10-base", "version=old\n")
            L.kernel_env(site, f"PATH={L.apps / site}/bin:/usr/bin:/bin")
        judge_mix(L.at_both("job", "tool"), "a folder's names are not compared across prefixes")
main(case)
