#!/usr/bin/env python3
"""One user queues up to 2,000 trivial jobs in 100 s, and they are released. Another user asks for the status meanwhile. No fault.
It fails if a call is refused, or if the median call takes over 1.5 s.
CONTROL=1: 50 jobs. JOBS sets the number. VARIANT=kill also restarts the scheduler."""
from lib import *
from concurrent.futures import ThreadPoolExecutor
def case():
    with Lab(slots=6, rtt=20) as L:
        n = 50 if CONTROL else int(os.environ.get("JOBS", 2000)); kernel = f"cd {L.shared}; until [ -e gate ]; do sleep 1; done; echo hello"; end = int(time.time()) + 100
        def submit(k): return L.sh("abc"[k % 3], f"for i in $(seq {k * n // 10} {(k + 1) * n // 10 - 1}); do [ $EPOCHSECONDS -lt {end} ] || break; "
            f"gridspan submit --id j$i --tasks 2 --reduce concat -- sh -c '{kernel}' >/dev/null 2>&1; echo $?; done", t=140, quiet=True).stdout.split()
        with ThreadPoolExecutor(10) as pool: codes = sum(pool.map(submit, range(10)), [])
        note("accepted", codes.count("0"), "of", len(codes)); (L.shared / "gate").touch(); calls = []; end = time.time() + 60
        if os.environ.get("VARIANT") == "kill": L.event(do="kill", what="scheduler", for_s=1); time.sleep(10)
        while time.time() < end:
            began = time.time(); r = L.sh("b", "gridspan status --json", user="bob", t=20, quiet=True); r.took = time.time() - began; calls.append(r); note(r.returncode, round(time.time() - began, 1), r.stderr)
            if r.returncode == 0 and json.loads(r.stdout)["open_jobs"] == 0: break
            time.sleep(2)
        bad = [r for r in calls if r.returncode]; median = sorted(r.took for r in calls)[len(calls) // 2]
        if bad or median > 1.5:
            defect(f"with {codes.count('0')} jobs queued, another user's `status` took {median:.1f} s in the median, and {len(bad)} of {len(calls)} calls were refused. {last(bad[-1].said, 200) if bad else ''}")
main(case)
