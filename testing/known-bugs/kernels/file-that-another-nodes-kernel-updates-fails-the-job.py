#!/usr/bin/env python3
"""Every kernel looks into a list of bad shots in a `writable` folder, and the kernel of one chunk adds a line to it. No output depends on that line.
CONTROL=1: every kernel opens the list for appending."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        bad = write(L.shared / "qc/bad-shots", "99\n", 0o666); time.sleep(1)
        write(L.dir("a") / "k", f'''#!/bin/sh
set -e
{f": >>{bad}" if CONTROL else ""}
if grep -qx $GRIDSPAN_CHUNK {bad}; then echo "known to be noisy" >&2; fi
sleep .5
if [ $GRIDSPAN_CHUNK = 6 ]; then echo 6 >>{bad}; fi
echo $GRIDSPAN_CHUNK
''', 0o755)
        r = L.sh("a", "gridspan run --tasks 20 --reduce concat -o out -- ./k")
        if r.returncode: need("bad-shots" in r.said, r.said); defect(f"exit {r.returncode}: {last(r.said)}")
        need((L.dir("a") / "out").read_text().split() == list(map(str, range(20))), "wrong rows")
main(case)
