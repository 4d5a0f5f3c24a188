#!/usr/bin/env python3
"""B14. A node is given a disk's top folder for its data, and another's for the cache. Both hold users' files already, some under names that
the node uses too. It must refuse, or leave them alone. CONTROL=1: it is given a new folder on each disk."""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 0), "c": (1, 1, 0)})
    files = ["local/scratch/ada/survey", "large/objects/salt-body", "large/index"]
    for path in files:
        os.makedirs(os.path.dirname(path), exist_ok=True)
        open(path, "w").write("the only copy")
    own = "/gridspan" if CONTROL else ""
    c.down("a-n0")
    c.up("a-n0", "--no-start", "--cache", "large" + own, check=False)
    c.gs("node", "--home", c.home("a-n0"), "--data", "local" + own, check=False, limit=5)
    if lost := [path for path in files if not os.path.exists(path) or open(path, "rb").read() != b"the only copy"]:
        return "a node has destroyed " + ", ".join(lost)


main(case)
