#!/usr/bin/env python3
"""`usage` shows the bytes that a job has sent to site b. One of b's two gateways then comes back with an empty disk,
and `usage` exits 0 with fewer bytes, for good. CONTROL=1 restarts that gateway with its disk."""
from lib import *

def case():
    with Lab(topology("abc", nodes=1), "--stores", 0) as lab:
        (lab.dir("a") / "survey").write_bytes(os.urandom(20_000_000))
        lab.must("a", "run", "--input", "survey", "--split", "bytes:1MB", "--sites", "b", "--reduce", "concat", "-o", lab.files / "out", "--", "wc", "-c")
        def used():
            r = lab.at("a", "usage", "--json"); return r.returncode == 0 and [sum(row["wide_area_bytes"] for row in json.loads(r.stdout) if row["site"] == "b")]
        before = until(used, 30); need(before and before[0] >= 20_000_000, f"usage shows {before}")
        leader = next(it["leader"] for it in lab.status("a")["sites"] if it["site"] == "b"); old = lab.pids("b", "gateway0")
        hit = lab.event(do="kill", what="leader" if "gateway0" in str(leader) else "gateway", site="b", for_s=1, **({} if CONTROL else dict(disk="empty")))
        need("gateway0" in hit.stdout and until(lambda: lab.pids("b", "gateway0") not in ([], old), 30), "gateway0 did not restart")
        is_back = lambda: any(it == dict(site="b", role="gateway", name="gateway0") or it == "b/gateway/gateway0" for it in lab.status("a").get("network", {}).get("reachable", []))
        need(until(is_back, 30), "gateway0 did not come back")
        if until(lambda: (now := used()) and now >= before, 70, 2): return None  # gateways copy from each other every minute
        after = until(used, 20); need(after, "usage does not answer")
        return f"usage showed {before[0]} wide-area bytes at b; over a minute after one of two gateways lost its disk it exits 0 with {after[0]}"
main(case)
