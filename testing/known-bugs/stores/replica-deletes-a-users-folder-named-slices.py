#!/usr/bin/env python3
"""No fault. A replica's data folder holds other things too, as the top of a disk may. One is a user's folder `slices`, with time slices.
The replica must leave it alone, or refuse to start. CONTROL=1: the folder is named `partials`, for which it does refuse."""
from lib import *


def case():
    c = WithStores(log_mb=200)
    c.down("c-r0")
    name = "partials" if CONTROL else "slices"
    files = [f"disk/{name}/{survey}/t{ms}.sgy" for survey in ["north", "south"] for ms in [400, 800]]
    for path in files:
        os.makedirs(os.path.dirname(path), exist_ok=True)
        open(path, "wb").write(os.urandom(4096))
    replica = subprocess.Popen(["gridspan", "replica", "--home", c.home("c-r0"), "--data", "disk"], stdout=open("said", "w"), stderr=subprocess.STDOUT)
    until("the replica runs or refuses", lambda: replica.poll() is not None or "have a leader" in open("said").read())
    if gone := [path for path in files if not os.path.exists(path)]:
        return f"`gridspan replica --data disk` started without a word, and deleted {gone}"
    if replica.poll() is not None and "did not put there" not in open("said").read():
        raise SetupFailed(open("said").read())


main(case)
