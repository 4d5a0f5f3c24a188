#!/usr/bin/env python3
"""One host of the consortium has a GPU. It is restarted, which takes 10 s, and a job that needs a GPU is submitted meanwhile.
CONTROL=1: it is not restarted. Waiting, or exit 3 ("try later"), would be sound; exit 2 says that the job itself is wrong."""
from lib import *
def case():
    with Lab() as L:
        file = L.host("c", "host0") / "home/gridspan.toml"; file.write_text(file.read_text().replace("[node]\n", "[node]\ngpus = 1\n"))
        os.kill(L.pid("c", "host0", "node"), signal.SIGKILL); time.sleep(3); run = "gridspan run --gpus 1 --tasks 4 --reduce concat -o out -- echo hello"
        need(until(lambda: L.sh("a", run).returncode == 0, 30), "the job does not run"); end = time.time() + (0 if CONTROL else 10); job = None
        while time.time() < end: # the lab starts it again each time
            if pid := L.pid("c", "host0", "node"): os.kill(pid, signal.SIGKILL)
            if not job and time.time() > end - 7: job = L.spawn("a", run)
            time.sleep(.02)
        r = L.finish(job or L.spawn("a", run)); need(r.returncode != 137, "the job did not end")
        if r.returncode not in (0, 3): defect(f"a job that ran seconds before now exits {r.returncode}: {last(r.said, 250)}")
main(case)
