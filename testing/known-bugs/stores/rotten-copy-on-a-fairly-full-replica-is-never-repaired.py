#!/usr/bin/env python3
"""One bit of a result rots on a replica whose free room is less than that result, though a store host with ample room has been added.
The copy must be replaced. CONTROL=1: the file is deleted, and not damaged."""
from lib import *


def case():
    c = WithStores(log_mb=100)
    made = c.random_result("large", 36)
    for job in ["one", "two", "three"]:
        c.random_result(job, 10)
    c.all_whole()
    c.add_store("a-s0", 400)
    [path] = [it for it in c.files("a-r0", "blob_store") if it.endswith(f"-{36 * MB}")]
    os.remove(path) if CONTROL else flip(path, 5 * MB)
    repairs = lambda: c.log("a-r0").count('"repaired a copy"')
    before = repairs()
    if failure := c.fetches("ada", "a", "large", made):
        raise SetupFailed(failure)
    if not within(60, lambda: repairs() > before and len(c.whole()) == 3):
        why = [json.loads(line)["error"] for line in c.log("a-r0").splitlines() if "cannot repair" in line][-1]
        return f"60 s after a read found one bad block, the replica has not recovered: {why.split(': ')[-1]}"


main(case)
