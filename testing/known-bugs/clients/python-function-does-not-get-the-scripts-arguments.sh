#!/bin/bash
# A function takes a setting from the script's first argument, if there is one. On a node there is none. CONTROL=1: the script reads it first.
. "$(dirname "$(readlink -f "$0")")/lib"
need_python; consortium
cat >job.py <<END
import sys
sys.argv[1:] = ["30"]
def frequency(): return float(sys.argv[1]) if len(sys.argv) > 1 else 25.0
early = frequency()
def kernel(chunk): return early if $CONTROL else frequency()
END
same_as_direct "with an argument"; holds
