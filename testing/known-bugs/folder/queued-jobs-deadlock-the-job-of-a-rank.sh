#!/bin/bash
# Six ranks hold all six slots. Meanwhile the user submits two ordinary jobs, which wait for the ranks to end. Rank 0 then
# submits a job, which waits in the user's queue behind those two. Nothing ever ends. CONTROL=1: only one is submitted.
. "$(dirname "$0")/lib"
cat >rank <<'END'
#!/bin/bash
echo started; sleep 6
[ "$GRIDSPAN_RANK" = 0 ] && gridspan run --id image --tasks 20 --reduce concat --output "$TMPDIR/image" -- true
until gridspan wait image 2>/dev/null; do sleep 1; done
END
chmod +x rank
LIMIT=65 user "$MPIRUN --id mpi -n 6 ./rank" >"$TOP/log" 2>&1 & job=$!
within 30 'grep -qs started "$TOP/log"' || broken "$(cat "$TOP/log")"
for n in $(seq $((2 - CONTROL))); do user "gridspan submit --id other$n --tasks 20 --reduce concat -- true" >/dev/null || broken submit; done
within 50 '! kill -0 $job 2>/dev/null' && { wait $job || broken "$(cat "$TOP/log")"; holds; }
said=$(user "gridspan status image; gridspan status other1" 2>&1 | grep -v '^ \|^$' | tr '\n' ' '); user "gridspan cancel mpi" >/dev/null 2>&1; wait $job
defect "nothing has ended after 50 s: $said"
