#!/bin/bash
# A rank stores to five million cells of a mapped file of the user's, and the job is cancelled. Only some of the stores come back.
# CONTROL=1: ten thousand cells.
. "$(dirname "$0")/lib/lab.sh"
is_control && cells=10000 || cells=5000000
mpicc.openmpi -w -DCELLS=$cells -o solver "$HERE/lib/many_stores.c" || setup_failed compiler
head -c 40000000 /dev/zero >cells
LIMIT=250 user "gridspan mpirun --id job -n 2 --sites a,b --map-by round-robin ./solver" 2>"$TOP/err" &
job=$!
within 90 grep -qs '^stored' "$TOP/err" || setup_failed "$(cat "$TOP/err")"
LIMIT=200 user "gridspan cancel job" >&2
wait $job
cat "$TOP/err" >&2
kept=$(cat cells* | tr -cd x | wc -c)
[ "$kept" -ge $cells ] && holds
defect "$kept of $cells stores have come back: $(tail -2 "$TOP/err")"
