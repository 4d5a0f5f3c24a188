#!/usr/bin/env python3
"""A tool reads all of PREFIX/etc/*.conf, or lists PREFIX/share, and one site's prefix lacks a file there.
CONTROL=1: the files lie one folder deeper."""
from lib import *
def case():
    seen = []
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for top in "etc", "share":
            folder = f"{top}/tool" if CONTROL else top
            for site in "ab":
                prefix = L.apps / top / site
                write(prefix / "bin/tool", f'#!/bin/sh\ncat "$(dirname "$0")"/../{folder}/*.conf | tail -n 1\n', 0o755)
                write(prefix / folder / "10-default.conf", "old\n")
                L.kernel_env(site, f"PATH={prefix}/bin:/usr/bin:/bin")
            write(L.apps / top / "a" / folder / "20-survey.conf", "new\n")
            try: judge_mix(L.at_both(top, "tool", tasks=12), f"b lacks a file in {folder}")
            except Defect as one: seen.append(str(one))
    if seen: defect("; ".join(seen))
main(case)
