#!/bin/bash
# A kernel copies a table into $GRIDSPAN_CACHE once, and site b has an older one. The first job leaves b out and drops its work, but keeps
# its cache. In the next job b reads nothing that is compared, and computes. So it can be within one job that starts again, on a host whose
# reads had not been entered. CONTROL=1: the kernel copies the table for each chunk.
. "$(dirname "$0")/two-copies.sh"
echo new >"$TOP/ours/table"; echo old >"$TOP/theirs/table"
is_there='[ -e $GRIDSPAN_CACHE/table ]'; is_control && is_there=false
kernel="$is_there || cp $DATA/table \$GRIDSPAN_CACHE; cat \$GRIDSPAN_CACHE/table"
(trap - EXIT; all_chunks_give new "$kernel" >"$TOP/first") || { cat "$TOP/first"; grep -q DEFECT "$TOP/first" && exit 1; exit 2; }
all_chunks_give new "$kernel"
