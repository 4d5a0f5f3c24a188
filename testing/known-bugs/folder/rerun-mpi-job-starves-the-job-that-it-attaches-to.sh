#!/bin/bash
# Six ranks hold all six slots. Rank 0 submits a job under an --id, as programming.md advises, and waits for it. The user
# cancels the MPI job and starts it again. Rank 0 attaches, and the job gets no slot any more: each waits for the other.
# CONTROL=1: the first MPI job is not cancelled.
. "$(dirname "$0")/lib"
cat >rank <<'END'
#!/bin/bash
[ "$GRIDSPAN_RANK" = 0 ] && gridspan run --id image --tasks 48 --reduce concat --output "$TMPDIR/image" -- sleep 1
until gridspan wait image 2>/dev/null; do sleep 1; done
END
chmod +x rank
chunks() { user "gridspan status image --json" 2>/dev/null | jq -r "$1"; }
LIMIT=60 user "$MPIRUN --id first -n 6 ./rank" >"$TOP/first" 2>&1 & first=$!
within 30 '[ "$(chunks .state)" = running ]' || broken "$(cat "$TOP/first")"
if control; then wait $first || broken "$(cat "$TOP/first")"; holds; fi
user "gridspan cancel first" >/dev/null 2>&1; wait $first
LIMIT=50 user "$MPIRUN --id second -n 6 ./rank" >"$TOP/second" 2>&1 & second=$!
within 45 '! kill -0 $second 2>/dev/null' && { wait $second || broken "$(cat "$TOP/second")"; holds; }
said=$(user "gridspan status image" 2>&1 | head -4 | tr '\n' ' '); wait $second
defect "8 s of work has not ended after 45 s: $said"
