#!/usr/bin/env python3
"""A job that was accepted broadcasts the result of another. Only one node has a disk for it, and that node restarts just as
the other job ends. A restart may cost time, but must not fail the job.

CONTROL=1 leaves the node running.
"""
from lib import *


class Uneven(Consortium):
    def found(self, init):
        subprocess.run(["mount", "-o", "remount,size=60m", "/dev/shm"], check=True)
        for host in self.nodes[1:]:
            self.small_disk(host, "60m")
        super().found(init)


def case():
    c = Uneven()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    c.work("ada", "a", "submit", "--id", "model", "--tasks", 4, "--sites", "b,c", "--reduce", "concat", "--", "sh", "-c",
           "[ $GRIDSPAN_CHUNK != 0 ] || sleep 15; head -c 25000000 /dev/zero")
    c.work("ada", "a", "submit", "--id", "image", "--tasks", 2, "--broadcast", "model=job:model", "--reduce", "concat", "--", "sh", "-c", "wc -c <{model}")
    if not CONTROL:
        c.down("a-n0")
        until("the node has gone", lambda: sum(site["nodes"] for site in c.status("ada", "a").get("sites", [])) == 2)
        assert c.status("ada", "a", "model")["state"] == "running"
    c.work("ada", "a", "wait", "model")
    time.sleep(5)
    if not CONTROL:
        c.up("a-n0")
    if (done := c.work("ada", "a", "wait", "image", check=False)).returncode:
        return f"exit {done.returncode}: {done.stderr.strip()[-300:]}"


main(case)
