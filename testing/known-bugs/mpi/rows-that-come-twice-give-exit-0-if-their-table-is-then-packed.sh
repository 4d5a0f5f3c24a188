#!/bin/bash
# After a restart a script appends three rows to its table again. It then packs the table with gzip, which removes it, so nothing is named
# and the job exits with 0. So it is with a table in $GRIDSPAN_CHECKPOINT, or one that `sed -i` has replaced. CONTROL=1: gzip keeps the table.
. "$(dirname "$0")/lib/lab.sh"
cat >steps.sh <<'S'
for step in $(seq $(($(cat restart 2>/dev/null) + 1)) 9); do
    echo $step >>table
    ((step % 3)) || echo $step >restart
    if [ "$GRIDSPAN_RESTARTS $step" = "0 7" ]; then until [ -e "$1" ]; do sleep 0.1; done; kill -KILL $$; fi
done
gzip $2 table
S
gate=$(gridspan lab dir b)/gate
user "gridspan mpirun --id steps -n 1 --sites b --mpi mpich --checkpoint-on restart bash steps.sh $gate $(is_control && echo --keep)" 2>"$TOP/err" &
within 60 has_checkpoint steps 1 || setup_failed "no checkpoint: $(cat "$TOP/err")"
touch "$gate"
wait $!; code=$?
[ $code = 5 ] && holds
[ $code = 0 ] || setup_failed "$(cat "$TOP/err")"
[ "$(zcat table.gz)" = "$(seq 9)" ] && holds
defect "exit 0, and the table has the rows $(zcat table.gz | xargs)"
