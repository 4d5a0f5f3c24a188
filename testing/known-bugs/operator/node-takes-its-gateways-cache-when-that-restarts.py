#!/usr/bin/env python3
"""A gateway's host computes too, and is given a cache disk: `up --node --cache DIR`. The gateway alone is restarted, as an
upgrade does. The site still has its copy of a stage, and takes another.

CONTROL=1 restarts the node with it.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 0), "c": (1, 1, 1)})
    c.user("ada", "a-g0")
    c.down("b-g0")
    c.up("b-g0", "--node", "--cache", f"{c.folder}/disk", secret=True)
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))

    def stage(name):
        until("the nodes join", lambda: sum(site["nodes"] for site in c.status("ada", "a").get("sites", [])) == 3)
        return c.work("ada", "a", "stage", "--name", name, "-i", "surveys/shots", "--split", "bytes:20000", "--sites", "b,c", check=False)

    assert stage("first").returncode == 0
    if CONTROL:
        c.down("b-g0")
    c.signal("b-g0", signal.SIGTERM)
    time.sleep(4)
    c.up("b-g0")
    waited = c.order("b-g0", "upgrade", "wait", "--timeout", "30s", check=False)
    second = stage("second")
    if waited.returncode or second.returncode:
        return f"upgrade wait exits {waited.returncode} and a new stage {second.returncode}: {waited.stderr.strip()}"


main(case)
