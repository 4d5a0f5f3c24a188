#!/usr/bin/env python3
"""Five replicas; site a has two, and only r0 has a store host. That dies. A job ends while r1 restarts. Replica r1, which never had a store
host and has ample room, must then get the result. CONTROL=1: the store host lives."""
from lib import *


def case():
    c = WithStores({"a": (1, 2, 1), "b": (1, 2, 1), "c": (1, 1, 0)}, stores=["a-s0"])
    if not CONTROL:
        c.kill("a-s0")
    c.down("a-r1")
    c.random_result("night", 8)
    c.up("a-r1")
    if not within(60, lambda: any(path.endswith(f"-{8 * MB}") for path in c.files("a-r1", "blob_store"))):
        why = [json.loads(line)["error"] for line in c.log("a-r1").splitlines() if "cannot repair" in line][-1]
        return f"after 60 s a/replica/r1, with {shutil.disk_usage(c.data('a-r1')).free // MB} MB free, lacks a result of 8 MB: {why}"


main(case)
