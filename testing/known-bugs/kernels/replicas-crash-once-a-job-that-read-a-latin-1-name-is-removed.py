#!/usr/bin/env python3
"""A kernel reads a table whose name is in Latin-1, and a second job reads its result. The first job is removed.
The second must stay fetchable, and the service up. CONTROL=1: the name is ASCII."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        write(L.apps / "tables" / os.fsdecode(b"tromso" if CONTROL else b"troms\xf8"), "2\n")
        write(L.dir("a") / "k", f"#!/bin/sh\ncat {L.apps}/tables/*\n", 0o755)
        L.must("a", "gridspan run --id first --tasks 1 --reduce concat -o first -- ./k")
        L.must("a", "gridspan run --id second --input job:first --split file --reduce concat -o second -- cat")
        seen = []
        for command in "remove first", "fetch second -o second", "status second", "run --tasks 1 --reduce concat -o third -- echo 3":
            r = L.sh("a", f"gridspan {command}", t=25)
            if r.returncode: seen.append(f"`{command}` exits {r.returncode}: {last(r.said, 100)}")
        logs = [line for log in (L.world / "logs").rglob("*") if log.is_file() for line in log.read_text(errors="replace").splitlines() if "UTF-8" in line]
        note(*logs[:5])
        if seen or logs: defect("; ".join([*seen, *logs[:1]]))
main(case)
