#!/bin/bash
# A kernel in Python reads all the wells in a folder, of which site b lacks one. The folder also has a script for plotting, so the names
# in it are taken for those of modules, and not compared. CONTROL=1: it has no script.
. "$(dirname "$0")/two-copies.sh"
echo 1 | tee "$TOP"/{ours,theirs}/1.well >"$TOP/ours/2.well"
is_control || touch "$TOP"/{ours,theirs}/plot.py
all_chunks_give 2 "/usr/bin/python3 -c 'import glob; print(len(glob.glob(\"$DATA/*.well\")))'"
