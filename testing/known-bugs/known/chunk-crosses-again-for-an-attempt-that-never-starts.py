#!/usr/bin/env python3
"""A straggler's chunk is in no cache, so it is fetched again for a second attempt. The straggler ends while that crosses a
thin link, and the second attempt never starts. CONTROL=1: the cache has room for the chunk."""
from lib import *
BYTES = 4_000_000
def case():
    with Lab(nodes={"a": 0, "b": 2, "c": 0}, slots=4, options=["--cache-mib", 100 if CONTROL else 1]) as L:
        (L.dir("a") / "survey").write_bytes(os.urandom(4 * BYTES))
        write(L.dir("a") / "k", f"#!/bin/sh\necho $GRIDSPAN_CHUNK >>{L.shared}/attempts\nuntil [ -e {L.shared}/go ]; do sleep .1; done\n"
              f"while [ $GRIDSPAN_CHUNK = 3 -a ! -e {L.shared}/end ]; do sleep .1; done\ncksum\n", 0o755)
        job = L.spawn("a", f"gridspan run -i survey --split bytes:{BYTES} --reduce concat -o out -- ./k", t=200)
        attempts = lambda: len((L.shared / "attempts").read_text().split()) if (L.shared / "attempts").exists() else 0
        crosses = lambda: any("a chunk crosses again" in log.read_text(errors="replace") for log in (L.world / "logs").iterdir())
        need(until(lambda: attempts() == 4, 60), "the chunks did not start")
        for other in "ac": L.event(do="link", between=[other, "b"], mbit=1)
        write(L.shared / "go", ""); need(until(lambda: crosses() or attempts() > 4, 150), "no second attempt was wanted")
        time.sleep(3); write(L.shared / "end", ""); need(L.finish(job).returncode == 0, job.said)
        if crosses() and attempts() == 4: defect("a chunk was fetched again, and had only one attempt")
main(case)
