#!/usr/bin/env python3
"""A job on chunks 3 and 5 of another job's result waits for that job. `fetch --partial` says that only chunk 0 is missing.
CONTROL=1 lets the earlier job end first."""
from lib import *

def case():
    with Lab(topology("abc", nodes=1), "--stores", 0) as lab:
        lab.must("a", "submit", "--id", "first", "--tasks", 1, "--reduce", "concat", "--", "sh", "-c", f"sleep {0 if CONTROL else 900}; head -c 64 /dev/zero")
        if CONTROL: lab.must("a", "wait", "first")
        lab.must("a", "submit", "--id", "next", "--input", "job:first", "--split", "bytes:8", "--chunks", "3,5", "--reduce", "sum:u64", "--cells", 1, "--", "sh", "-c", "sleep 900; cat")
        r = lab.at("a", "fetch", "next", "--partial", "--json", "-o", lab.files / "out")
        if r.returncode == 2 and not CONTROL and "first" in r.stderr: return None  # to refuse, and name the awaited job, is right too
        need(r.returncode == 5, r.stderr)
        missing = [c for it in json.loads(r.stdout)["missing"] for c in range(it["start"], it["end"])]
        return missing != [3, 5] and f"the job has chunks 3 and 5, and has computed neither; its preview lists {missing} as missing: {r.stderr.strip()}"
main(case)
