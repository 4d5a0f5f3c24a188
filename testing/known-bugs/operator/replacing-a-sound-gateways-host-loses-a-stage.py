#!/usr/bin/env python3
"""A site with two gateways replaces the host of one, which is sound, by the row of operating.md: `invite`, `join`, and `up` with a secret.
The site is a stage's only holder. The stage must survive, or a step must refuse or warn.

CONTROL=1 adds a gateway under a new name, and dismisses the old one.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (2, 1, 1), "c": (1, 1, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(2 << 20))
    c.work("ada", "a", "stage", "--name", "monday", "--input", "surveys/shots", "--split", "bytes:100000", "--sites", "b", "--copies", "1")
    if CONTROL:
        c.list_gateway("b-g2")
        c.init(host="a-g0")
        c.up("b-g2", secret=True)
        c.order("b-g0", "dismiss", "b/gateway/g1", root=True)
        c.down("b-g1")
    else:
        invited = c.order("b-g0", "invite", "b/gateway/g1", root=True, check=False)
        if "stage" in invited.stderr:
            return None
        c.down("b-g1")
        os.rename("b-g1", "old-host")
        c.gs("join", "--home", c.home("b-g1"), "-", input=invited.stdout)
        c.init(host="a-g0")
        c.up("b-g1", secret=True)
    said = c.all_vote().stdout.strip()
    done = c.work("ada", "a", "run", "--input", "stage:monday", "--reduce", "concat", "--output", "copy", "--", "cat", check=False, limit=45)
    if done.returncode == 0:
        return None if digest("copy") == digest("surveys/shots") else "a job on the stage exits 0 with other bytes"
    return f"no step warned, `upgrade wait` said \"{said}\", and a job exits {done.returncode}: {done.stderr.strip().splitlines()[-1]}"


main(case)
