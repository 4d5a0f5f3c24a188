#!/usr/bin/env python3
"""Site d has no replica, holds one of a stage's two copies, and is down. Site a holds none. Each site upgrades when it likes, and its first
step is `upgrade wait && systemctl restart gridspan-replica`.

CONTROL=1 has the stage held at b and c.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 1), "c": (1, 1, 1), "d": (1, 0, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(4 << 20))
    stage = ["stage", "--input", "surveys/shots", "--split", "bytes:100000"]
    c.work("ada", "a", *stage, "--name", "monday", "--sites", "b,c" if CONTROL else "c,d")
    c.each(c.hosts("d"), c.down)
    done = c.order("a-r0", "upgrade", "wait", "--timeout", "20s", check=False)
    if done.returncode:
        return f"all replicas are sound, and `upgrade wait` at a exits {done.returncode}: {done.stderr.strip()}"


main(case)
