#!/usr/bin/env python3
"""One byte rots in each of a failed job's kept partials, on the nearest replica only. `fetch --partial` then says that
those chunks are missing, and goes on saying so, although `status` counts them as saved and two replicas have them. CONTROL=1 has no rot."""
from lib import *

def case():
    with Lab(topology("abc", nodes=1), "--stores", 0) as lab:
        kernel = "[ $GRIDSPAN_CHUNK = 2 ] && { sleep 1; exit 1; }; head -c 800000 /dev/urandom"
        need(lab.at("a", "run", "--id", "night", "--tasks", 3, "--reduce", "sum:u64", "--cells", 100_000, "-o", lab.files / "out", "--", "sh", "-c", kernel, t=100).returncode == 1, "the job did not fail")
        def missing(site):
            r = lab.at(site, "fetch", "night", "--partial", "--json", "-o", lab.files / "out", t=100); need(r.returncode == 5, r.stderr)
            return [c for it in json.loads(r.stdout)["missing"] for c in range(it["start"], it["end"])]
        need(missing("a") == [2], "not all was saved")
        kept = lambda: [path for path in (lab.disk("a") / "partials").glob("*/*-*") if path.stat().st_size >= 800000]
        need(until(lambda: kept() and all(it["has_results"] for it in lab.status("a").get("replicas", [])), 30), "replica a has no kept work")
        for path in [] if CONTROL else kept():
            with open(path, "r+b") as f: f.seek(400000); byte = f.read(1); f.seek(400000); f.write(bytes([byte[0] ^ 1]))
        if until(lambda: missing("a") == [2], 45, 2): return None  # longer than a round of the scrub
        need(missing("b") == [2], "the work is gone from the other replicas too")
        return f"status has {lab.status('a', 'night')['saved']} chunks saved, and a preview at b lacks only chunk 2; at a, 45 s after the first try, it still lacks {missing('a')}"
main(case)
