#!/usr/bin/env python3
"""No fault. Each replica has room for 3.3 times a dense result, so the job is accepted. Three of its 47 shots are slow.
CONTROL=1: for twenty times. Needs nsenter."""
from lib import *
def case():
    with Lab(nodes=2, options=["--stores", 0]) as L:
        for site in "abc":
            pid, disk = L.pid(site, "replica0", "replica"), L.host(site, "replica0") / "replica0"; os.kill(pid, signal.SIGSTOP)
            L.on_host(site, "replica0", f"cp -a {disk} {disk}.x; mount -t tmpfs -o size={800 if CONTROL else 135}m small {disk}; cp -a {disk}.x/. {disk}; rm -r {disk}.x", "replica")
            os.kill(pid, signal.SIGKILL)
        time.sleep(4); need(until(lambda: sum(it["voting"] for it in L.status("a").get("replicas", [])) == 3, 60), "the replicas did not come back")
        write(L.dir("a") / "k", "#!/bin/sh\ncase $GRIDSPAN_CHUNK in 1|17|33) sleep 40;; esac\nsleep 2; yes $GRIDSPAN_CHUNK | head -c 40000000\n", 0o755)
        r = L.sh("a", "gridspan submit --id night --tasks 47 --reduce sum:u32 --cells 10000000 -- ./k")
        if r.returncode: return need(r.returncode == 2 and "room" in r.said and not CONTROL, r.said)
        r = L.sh("a", "gridspan wait night", t=90)
        if r.returncode == 137: r = L.sh("a", "gridspan status night"); need("room" in r.said, r.said); defect(f"the accepted job has not ended in 90 s: {last(r.said)}")
        if r.returncode: need("room" in r.said or "partials" in r.said, r.said); defect(f"the accepted job fails: {r.said.splitlines()[-1]}")
main(case)
