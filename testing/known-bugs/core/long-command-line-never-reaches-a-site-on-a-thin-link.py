#!/usr/bin/env python3
"""No fault. One job with 900 kB of arguments (1 MiB is allowed) is to run at a site whose link has 10 Mb/s. Its description is overtaken by the next
directive and ignored, again and again, as in new-site-leader-never-gets-the-running-jobs.py. L1, J30, L11."""
from lib import *

def case():
    sites = topology("abc", nodes=1).replace("]\nlink = [", ',{name="d",nodes=1,slots=1,replicas=0}]\nlink = [{between=["a","d"],mbit=%s,rtt_ms=150},' % os.environ.get("MBIT", 10))
    with Lab(sites) as lab:
        def job(id, words):
            path = lab.files / f"{id}.toml"
            path.write_text(f'tasks = 2\nreduce = "concat"\nsites = ["d"]\nkernel = {json.dumps(["sh", "-c", "echo $#", "sh", *(f"shot-{n:094}" for n in range(words))])}\n')
            lab.must("a", "submit", path, "--id", id); return lab.at("a", "wait", id, t=65).returncode
        need(job("short", 10) == 0, "a short job does not run")
        if job("long", 2000 if CONTROL else 9000): return "the accepted job has not begun, with its site idle: " + lab.at("a", "status", "long").stdout[:600]
main(case)
