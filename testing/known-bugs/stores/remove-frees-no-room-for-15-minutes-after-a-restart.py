#!/usr/bin/env python3
"""The replicas are restarted in turn, as for an upgrade. A job is then refused for want of room, with the advice to remove old ones.
After `remove` it must be accepted. CONTROL=1: no restart."""
from lib import *


def case():
    c = WithStores(log_mb=100)
    for job in ["monday", "tuesday", "wednesday"]:
        c.random_result(job, 20)
    c.all_whole()
    for host in [] if CONTROL else c.replicas:
        c.down(host)
        c.up(host)
        c.all_vote()
    submit = lambda: c.ada("submit", "--id", "next", "--tasks", 1, "--reduce", "sum:i64", "--cells", 30 * MB // 8, "--", "head", "-c", 30 * MB, "/dev/zero", check=False)
    time.sleep(3)  # replicas tell their room every second
    if (refusal := submit()).returncode != 2 or "room" not in refusal.stderr:
        raise SetupFailed(f"not refused: {refusal.stderr}")
    c.ada("remove", "monday", "tuesday", "wednesday")
    if not within(60, lambda: submit().returncode == 0, 2):
        left = [sum(map(os.path.getsize, c.files(host, "blob_store"))) // MB for host in c.replicas]
        return f"60 s after all jobs were removed the replicas still hold {left} MB: {submit().stderr.strip()}"


main(case)
