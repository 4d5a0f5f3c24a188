#!/usr/bin/env python3
"""Site c is lost. The copies at a and b then each get one bad block, at different places, so a sound copy of each block is left.
Both must be repaired. CONTROL=1: only a's copy rots."""
from lib import *


def case():
    c = WithStores(log_mb=200)
    made = c.random_result("night", 8)
    c.all_whole()
    c.lose_site("c")
    paths = [next(it for it in c.files(host, "blob_store") if it.endswith(f"-{8 * MB}")) for host in ["a-r0", "b-r0"]]
    sound = digest(paths[0])
    for path, block in list(zip(paths, [2, 5]))[:1 if CONTROL else 2]:
        flip(path, block * MB)
    until("a and b have a scheduler", lambda: c.status("ada", "a", "night"))
    for site in "ab":
        if failure := c.fetches("ada", site, "night", made):
            return failure
    if not within(60, lambda: all(digest(path) == sound for path in paths)):
        why = [json.loads(line)["error"] for line in c.log("a-r0").splitlines() if "cannot repair" in line][-1]
        return f"the result can be fetched, but after 60 s neither copy is repaired: {why}"


main(case)
