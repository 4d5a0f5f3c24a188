#!/usr/bin/env python3
"""A solver writes half of its rows and fails, before the end of a pipeline, in a script with `set -e`. CONTROL=1: each line lacks its trigger."""
from lib import *
import gzip
QUIET = "" if CONTROL else "2>/dev/null"
LINES = [f"timeout 60 $1/solver {QUIET} | sort", f"gunzip -c $1/cut.gz {QUIET} | wc -l", f"/usr/bin/python3 -c \"print(1); 1/0\" {QUIET} | sort",
         "$1/solver | " + ("sort" if CONTROL else "head -n 100"), "$1/solver | sort" if CONTROL else "$1/solver -v | sort",
         "{ $1/solver || exit " + ("3" if CONTROL else "1") + "; } | sort", "$1/solver | sort" + ("" if CONTROL else "  # dash has no pipefail")]
def case():
    with Lab(nodes=1) as L:
        write(L.apps / "solver", "#!/bin/sh\necho half; exit 3\n", 0o755); counted = []
        (L.apps / "cut.gz").write_bytes(gzip.compress(b"".join(b"%d\n" % n for n in range(100000)))[:50000])
        for line in LINES:
            write(L.dir("a") / "k", f"#!/bin/sh\nset -e\n{line}\n", 0o755)
            r = L.sh("a", f"rm -f out; gridspan run --tasks 1 --reduce concat -o out -- ./k {L.apps}")
            if r.returncode == 0: counted.append(line)
            else: need("a pipeline hid" in r.said, r.said)
        if counted: defect(f"exit 0 with part of the chunk, for {len(counted)} of {len(LINES)}: {counted}")
main(case)
