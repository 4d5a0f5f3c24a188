#!/bin/bash
# A kernel applies corrections if their folder is there, and site b lacks it. Site a's entry for a folder is not compared, and only a reads
# the file in it, so nothing conflicts. CONTROL=1: the kernel looks for the file.
. "$(dirname "$0")/two-copies.sh"
mkdir "$TOP/ours/statics"; echo 7 >"$TOP/ours/statics/shift"
look="-d $DATA/statics"; is_control && look="-f $DATA/statics/shift"
all_chunks_give 7 "if [ $look ]; then cat $DATA/statics/shift; else echo 0; fi"
