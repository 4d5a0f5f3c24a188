#!/usr/bin/env python3
"""A gateway is revoked and invited again, with its disk intact. Meanwhile nobody may be told to remove the stage that it holds.

CONTROL=1 only stops the gateway for that time.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (2, 0, 1), "c": (1, 1, 1), "d": (1, 1, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(4 << 20))
    stage = ["stage", "--input", "surveys/shots", "--split", "bytes:100000"]
    c.work("ada", "a", *stage, "--name", "monday", "--sites", "b", "--copies", "1")
    c.down("b-g1")
    if not CONTROL:
        c.order("a-g0", "revoke", "b/gateway/g1", root=True)
    time.sleep(4)
    said = c.work("ada", "a", "status", "stage:monday").stdout.strip()
    if not CONTROL:
        c.gs("join", "--again", "--home", c.home("b-g1"), "-", input=c.order("a-g0", "invite", "b/gateway/g1", root=True).stdout)
    c.up("b-g1")
    until("the stage is whole", lambda: c.status("ada", "a", "stage:monday").get("copies", 1) == 1)
    c.work("ada", "a", "run", "--input", "stage:monday", "--reduce", "concat", "--output", "copy", "--", "cat")
    if digest("copy") != digest("surveys/shots"):
        return "a job on the stage exits 0 with other bytes"
    if "gridspan remove" in said:
        return f"the stage reads back whole, but status had said: {said}"


main(case)
