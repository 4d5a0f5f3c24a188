# Sourced after lab.sh. Compiles solver.c, and runs it with the options $1 and the arguments $2. Once it says "long step" and
# checkpoint $3 is saved, the nodes of site b die, unless CONTROL=1. Sets $code, and leaves $TOP/out and $TOP/err.
mpicc.openmpi -w -o solver solver.c || setup_failed compiler
LIMIT=200 user "gridspan mpirun --id job $1 ./solver $2 > out.txt" 2>"$TOP/err" &
job=$!
within 120 grep -qs 'long step' "$TOP/err" && within 30 has_checkpoint job "$3" || setup_failed "$(cat "$TOP/err")"
sleep 4
is_control || gridspan lab event '{ do = "kill", what = "nodes", site = "b", fraction = 1.0, for_s = 2 }' >&2
wait $job; code=$?
is_control || grep -q 'halted at checkpoint' "$TOP/err" || setup_failed "$(cat "$TOP/err")"
cp out.txt "$TOP/out"
cat "$TOP/err" "$TOP/out" >&2
