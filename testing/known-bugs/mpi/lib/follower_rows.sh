# Sourced after lab.sh. Runs lib/follower_rows.c in the way $1 on three ranks, and kills a node in its long step unless CONTROL=1.
# Sets $code, and leaves rows.txt.
mpicc.${MPI:-openmpi} -o solver "$HERE/lib/follower_rows.c" || setup_failed compiler
user "${CLIENT:-gridspan} mpirun --id job -n 3 --sites a,b --checkpoint-on restart.txt ./solver $1 > rows.txt" 2>"$TOP/err" &
job=$!
within 60 grep -qs 'long step' "$TOP/err" && within 10 has_checkpoint job 1 || setup_failed "$(cat "$TOP/err")"
sleep 1
is_control || gridspan lab event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 2 }' >&2
wait $job; code=$?
is_control || grep -q 'halted at checkpoint 1' "$TOP/err" || setup_failed "$(cat "$TOP/err")"
{ cat "$TOP/err"; tail -40 rows.txt; } >&2
