#!/usr/bin/env python3
"""A nightly script begins with `stage --name`, which attaches to the stage that is there. Named stages are kept by the upgrade,
so it must still attach, and not advise removing the snapshot.

CONTROL=1 does not upgrade.
"""
from lib import *


def case():
    c = Earlier("0_5")
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(40000))
    stage = ["stage", "--name", "survey", "--input", "surveys/shots", "--split", "bytes:10000"]
    c.work("ada", "a", *stage)
    if not CONTROL:
        c.upgrade()
        c.wait_for_nodes("ada", "a")
    done = c.work("ada", "a", *stage, check=False)
    if done.returncode:
        return f"the same command exits {done.returncode}: {done.stderr.strip()}"


main(case)
