#!/usr/bin/env python3
"""The first job of a chain has chunks of 45 MB, and the second a model of 45 MB. The gateways have room for either. A site
is lost. The second job holds its model while it waits for the lost outputs, whose repair waits for room for its chunk.
CONTROL=1: the model has 2 MB."""
from lib import *

def case():
    with Lab(topology(nodes=1, mbit=2000), "--gateways", 1, "--memory-mib", 64) as lab:
        for site in "bc": lab.shrink(site, "gateway0", "128m")
        time.sleep(3); need(until(lambda: lab.all_vote("a", 3), 40), "a gateway did not come back")
        (lab.dir("a") / "line").write_bytes(os.urandom(180_000_000)); (lab.dir("a") / "velocity").write_bytes(os.urandom(2_000_000 if CONTROL else 45_000_000))
        lab.must("a", "submit", "--id", "clean", "--sites", "b,c", "--input", "line", "--split", "bytes:45MB", "--reduce", "concat", "--intermediate", "--", "sh", "-c", "sleep 2; md5sum")
        lab.must("a", "wait", "clean"); need(any(it["site"] == "c" and it["chunks"] for it in lab.status("a", "clean")["sites"]), "c has no output")
        lab.event(do="kill", what="site", site="c"); need(until(lambda: lab.status("a", "clean"), 30), "no scheduler")
        lab.must("a", "submit", "--id", "image", "--input", "job:clean", "--split", "file", "--broadcast", "model=velocity", "--reduce", "concat", "--", "cat")
        if lab.at("a", "wait", "image", t=85).returncode:
            return "; ".join(f"{job}: {lab.must('a', 'status', job).stdout.splitlines()[-1][-150:]}" for job in ("clean", "image"))

main(case)
