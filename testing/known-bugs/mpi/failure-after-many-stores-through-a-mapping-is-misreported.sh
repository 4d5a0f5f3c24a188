#!/bin/bash
# A rank stores to five million cells of a mapped file, and another writes a report and exits with 3.
# The job must end with that code, and bring the report back. CONTROL=1: ten thousand cells.
. "$(dirname "$0")/lib/lab.sh"
is_control && cells=10000 || cells=5000000
cp "$HERE/lib/steps.h" . && sed 's/fputs("stored\\n", stderr)/put("report", "w", 1), exit(3)/' "$HERE/lib/many_stores.c" >solver.c
mpicc.openmpi -w -DCELLS=$cells -o solver solver.c || setup_failed compiler
head -c 40000000 /dev/zero >cells
start=$SECONDS
LIMIT=260 user "gridspan mpirun --id job -n 2 --sites a,b --map-by round-robin ./solver" 2>"$TOP/err"
code=$?
cat "$TOP/err" >&2
[ $code = 3 ] && [ -s report ] && holds
defect "exit $code after $((SECONDS - start)) s, with $(ls report* 2>/dev/null | wc -l) report: $(tail -2 "$TOP/err")"
