#!/bin/bash
# A kernel reads all the wells in a folder, of which site b lacks one. The folder also has a script for plotting, so it is taken for one of
# Python's modules, whose names are not compared. CONTROL=1: it has no script.
. "$(dirname "$0")/two-copies.sh"
echo 1 | tee "$TOP"/{ours,theirs}/1.well >"$TOP/ours/2.well"
is_control || touch "$TOP"/{ours,theirs}/plot.py
all_chunks_give 2 "cat $DATA/*.well | wc -l"
