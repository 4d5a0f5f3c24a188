#!/usr/bin/env python3
"""A job reads intermediate outputs, and broadcasts one of another job's named results, of which it keeps a copy. It is
stopped, that other job is removed, and a site is lost. `resume` must wait for the lost outputs, and a waiting job names
all of the removed job's results again. Those are gone, so it is refused.
CONTROL=1: the removed job had only one result."""
from lib import *

def case():
    with Lab(topology()) as lab:
        results = ["--reduce", "sum:u32", "--cells", 100000] if CONTROL else ["--result", "gradient=sum:u32:99999", "--result", "misfit=sum:u32"]
        lab.must("a", "submit", "--id", "step", "--tasks", 1, *results, "--", "head", "-c", 400000, "/dev/urandom")
        lab.must("a", "submit", "--id", "clean", "--tasks", 12, "--reduce", "concat", "--intermediate", "--", "sh", "-c", "sleep 1; seq $GRIDSPAN_CHUNK 100")
        lab.must("a", "submit", "--id", "image", "--input", "job:clean", "--split", "bytes:200", "--broadcast", "model=job:step" + "/gradient" * (not CONTROL),
                 "--reduce", "concat", "--", "sh", "-c", "sleep 2; cat")
        need(until(lambda: lab.status("a", "image").get("saved"), 40), "the job did not start")
        lab.must("a", "cancel", "image"); size = lab.status("a", "step")["result_bytes"]; lab.must("a", "remove", "step")
        say(until(lambda: not list(lab.world.glob(f"sites/*/hosts/replica0/replica0/blob_store/*-{size}")), 25 if CONTROL else 100))
        lab.event(do="kill", what="site", site="c"); need(until(lambda: lab.status("a", "image"), 30), "no scheduler")
        resumed = lab.at("a", "resume", "image", t=90)
        if resumed.returncode: return f"resume exits with {resumed.returncode}: {resumed.stderr.strip()}"

main(case)
