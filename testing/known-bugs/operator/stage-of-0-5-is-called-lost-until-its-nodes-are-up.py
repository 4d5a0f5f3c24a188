#!/usr/bin/env python3
"""Release 0.5 keeps part of a named stage on nodes that have caches. After the upgrade's stop, the gateways and replicas are started before the nodes.
Every disk is intact, so nobody may be told that the stage is lost and must be removed.

CONTROL=1 starts the nodes with the others.
"""
from lib import *


def case():
    c = Earlier("0_5")
    for node in c.nodes:
        c.down(node)
        with open(c.home(node) + "/gridspan.toml", "a") as file:
            file.write("\n[[cache]]\nquota_mib = 100\n")
        c.up(node)
    time.sleep(3)
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(4 << 20))
    c.work("ada", "a", "stage", "--name", "monday", "--input", "surveys/shots", "--split", "bytes:100000", "--sites", "b,c")
    late = [] if CONTROL else ["b-n0", "c-n0"]
    c.each(c.hosts(), c.down)
    c.program = "gridspan"
    c.each([host for host in c.hosts() if host not in late], c.up)
    c.order("a-g0", "upgrade", "wait", "--timeout", "20s", check=False)
    if CONTROL:
        c.wait_for_nodes("ada", "a")
    state = c.status("ada", "a", "stage:monday").get("state")
    read = ["run", "--input", "stage:monday", "--reduce", "concat", "--output", "copy", "--", "cat"]
    early = c.work("ada", "a", *read, check=False, limit=40)
    c.each(late, c.up)
    c.wait_for_nodes("ada", "a")
    c.work("ada", "a", *read)
    if digest("copy") != digest("surveys/shots"):
        return "a job on the stage exits 0 with other bytes"
    if state == "lost" or "gridspan remove" in early.stderr:
        return f"a stage that reads back whole once the nodes are up had the state {state}, and a job exited {early.returncode}: {early.stderr.strip().splitlines()[-1]}"


main(case)
