#!/usr/bin/env python3
"""Two replicas of three are lost, and the survivor is refounded. It has the entry of the last stage, but not yet its files.
faults.md says that a lost file no longer holds up a recovery, so `upgrade wait` must return, and a gateway must be dismissable.

CONTROL=1 loses the file of an ordinary result instead.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (2, 1, 1), "c": (1, 1, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(1 << 20))
    shots = ["--input", "surveys/shots", "--split", "bytes:100000"]
    if CONTROL:
        c.work("ada", "a", "run", *shots, "--reduce", "concat", "--output", "copy", "--", "cat")
    else:
        c.work("ada", "a", "stage", "--name", "monday", *shots, "--sites", "b,c")
    c.all_have_everything()
    c.each(c.hosts(), c.down)
    for host in ["b-r0", "c-r0", *c.nodes]:
        shutil.rmtree(c.data(host))
    for host in c.gateways:
        shutil.rmtree(c.data(host) + "/scratch")
    for name in os.listdir(blobs := c.data("a-r0") + "/blob_store"):
        os.remove(f"{blobs}/{name}")
    c.gs("replica", "--refound", "--home", c.home("a-r0"), "--data", c.data("a-r0"))
    c.each(c.hosts(), c.up)
    waited = c.order("a-g0", "upgrade", "wait", "--timeout", "35s", check=False, limit=70)
    dismissed = c.order("b-g0", "dismiss", "b/gateway/g1", root=True, check=False, limit=25)
    if waited.returncode or dismissed.returncode:
        return f"a gateway's dismissal exits {dismissed.returncode}, and `upgrade wait` {waited.returncode}, naming no stage: {waited.stderr.strip()}"


main(case)
