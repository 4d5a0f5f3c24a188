#!/usr/bin/env python3
"""A script logs `date +%T`, and checks that its two tables exist. Every host has the same bytes, which were copied in another order.
CONTROL=1: it logs `date +%H:%M:%S`."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 1, "c": 0}) as L:
        for name in "vp", "vs": write(L.apps / "tables" / name, name + "\n"); time.sleep(.05)
        for name in "vs", "vp": write(L.root / "copy" / name, name + "\n"); time.sleep(.05)
        L.on_host("a", L.hosts("a")[1], f"mount --bind {L.root}/copy {L.apps}/tables")
        write(L.dir("a") / "k", f'''#!/bin/sh
set -e
echo "$(date +{"%H:%M:%S" if CONTROL else "%T"}) starting" >&2
cd {L.apps}/tables; test -f vp; test -f vs
sleep .5; cat vp vs
''', 0o755)
        r = L.sh("a", "gridspan run --tasks 12 --reduce concat -o out -- ./k")
        if "dating" in r.said: defect(f"exit {r.returncode}: {last(r.said)}")
        need(r.returncode == 0 and (L.dir("a") / "out").read_text() == "vp\nvs\n" * 12, r.said)
main(case)
