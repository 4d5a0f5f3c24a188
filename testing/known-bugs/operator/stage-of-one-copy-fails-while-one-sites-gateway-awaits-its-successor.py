#!/usr/bin/env python3
"""The operator has invited a successor for one site's gateway. A user then makes a stage of one copy, and leaves the choice of its
site to Gridspan. Two other sites could hold it.

CONTROL=1 invites nobody.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))

    def stage(name):
        return c.work("ada", "a", "stage", "--name", name, "-i", "surveys/shots", "--split", "bytes:20000", "--copies", 1, check=False)

    assert stage("trial").returncode == 0
    chosen = next(site["site"] for site in c.status("ada", "a", "stage:trial")["sites"] if site["chunks"])
    c.work("ada", "a", "remove", "stage:trial")
    if not CONTROL:
        c.order("a-g0", "invite", f"{chosen}/gateway/g0", root=True)
        time.sleep(3)
    if (done := stage("s")).returncode:
        return f"exit {done.returncode}: {done.stderr.strip()[-250:]}"


main(case)
