# Sourced by the cases on ranks, in place of two-copies.sh. No word of their job names $DATA, which they find in $data.
. "$(dirname "${BASH_SOURCE[0]}")/two-copies.sh"
mkdir work && cd work || exit 2

# Runs a line of shell on a rank at each of the two sites.
ranks() {
    printf 'data=$(echo %s | rev)\n%s\n' "$(rev <<<"$DATA")" "$1" >solver
    gridspan lab exec a -- sh -c "cd work; timeout -k 5 ${LIMIT:-100} gridspan mpirun --mpi mpich -n 2 --sites a,b --map-by round-robin bash solver" \
        </dev/null >"$TOP/out" 2>"$TOP/err"
}

# The sites' models differ. The job must fail and say so, if this line reads them.
two_models_are_noticed() {
    echo ours >"$TOP/ours/model"; echo theirs >"$TOP/theirs/model"
    ranks "$1" && defect "exit 0, and the ranks read $(xargs <"$TOP/out")"
    grep -q "model differs" "$TOP/err" && holds
    setup_failed "$(tail -1 "$TOP/err")"
}
