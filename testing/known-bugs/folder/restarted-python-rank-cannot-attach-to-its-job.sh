#!/bin/bash
# A Python rank, run from a virtual environment, submits a job under an id, so that it can attach after a restart. Its node is
# killed. The restarted rank is told that the id names a different job, and the MPI job fails. WHEEL_VENV has the wheel.
# CONTROL=1: no node is killed.
. "$(dirname "$0")/lib"
[ -x "${WHEEL_VENV:-}/bin/python" ] || broken "set WHEEL_VENV"
cat >rank.py <<'END'
import gridspan, time
def shot(chunk):
    time.sleep(3); return [chunk.number]
future = gridspan.submit(shot, tasks=6, dtype="f8", shape=1, id="image")
print("submitted", flush=True); time.sleep(5); print("result", future.result())
END
LIMIT=120 user ". $WHEEL_VENV/bin/activate; gridspan mpirun -n 1 --outage-limit 5 python rank.py" >"$TOP/log" 2>&1 & job=$!
within 60 'grep -qs submitted "$TOP/log"' || broken "$(cat "$TOP/log")"
control || event '{ do = "kill", what = "nodes", site = "a", fraction = 1 }'
wait $job && grep -q 'result \[15' "$TOP/log" && holds
grep -q 'different job' "$TOP/log" || broken "$(cat "$TOP/log")"
defect "$(tail -2 "$TOP/log" | tr '\n' ' ')"
