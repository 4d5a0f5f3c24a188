#!/usr/bin/env python3
"""A script adds up the sizes of 4,000 installed files, far below the limit of 50,000 paths, and logs the date of a scratch file.
CONTROL=1: it logs that file's size."""
from lib import *
def case():
    with Lab(nodes=1) as L:
        for n in range(4000): write(L.apps / f"tables/{n}", "x")
        write(L.dir("a") / "k", f'''#!/usr/bin/python3 -S
import os, sys
open("scratch", "w").close()
print(os.path.{"getsize" if CONTROL else "getmtime"}("scratch"), file=sys.stderr)
print(sum(os.path.getsize("{L.apps}/tables/%d" % n) for n in range(4000)))
''', 0o755)
        r = L.sh("a", "gridspan run --tasks 1 --reduce concat -o out -- ./k", t=90)
        if r.returncode: defect(f"exit {r.returncode}: {last(r.said)}")
        need((L.dir("a") / "out").read_text() == "4000\n", "a wrong sum")
main(case)
