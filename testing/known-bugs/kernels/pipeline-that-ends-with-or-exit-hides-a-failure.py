#!/usr/bin/env python3
"""A careful script writes `cat ... | filter || exit 1`. One of cat's files is missing, or sed stops half way.
That `||` does not say that they may fail, and sees only the filter's status. CONTROL=1: the line has no `||`."""
from lib import *
END = "" if CONTROL else " || exit 1"
FORMS = {"cat": "cat part missing | sort", "sed": "sed 1q2 part | sort"}
def case():
    seen = []
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        for name, line in FORMS.items():
            write(L.dir("a") / f"with-{name}", f"#!/bin/sh\nseq 2 >part\n{line}{END}\n", 0o755)
            r = L.sh("a", f"gridspan run --tasks 1 --reduce concat -o /dev/stdout -- ./with-{name}")
            if r.returncode: need("pipeline" in r.said, r.said)
            else: seen.append(name)
    if seen: defect(f"exit 0 with part of the chunk, though {' and '.join(seen)} failed before the end of a pipeline")
main(case)
