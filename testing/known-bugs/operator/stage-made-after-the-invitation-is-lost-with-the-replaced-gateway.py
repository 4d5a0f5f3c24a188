#!/usr/bin/env python3
"""An operator invites a new host for a sound gateway, whose site has two. Before that host joins, as it may for a day, a user
makes a stage that only this site holds. The stage outlasts the replacement, or the replacement is refused.

CONTROL=1 makes the stage before the invitation.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (2, 1, 1), "c": (1, 1, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")

    def stage():
        with open("surveys/shots", "wb") as survey:
            survey.write(os.urandom(800_000))
        c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/shots", "--split", "bytes:20000", "--sites", "b", "--copies", 1)
        os.remove("surveys/shots")

    if CONTROL:
        stage()
    invited = c.order("a-g0", "invite", "b/gateway/g1", root=True, check=False)
    if not CONTROL:
        stage()
    said = invited.stderr
    if invited.returncode == 0:
        joined = c.gs("join", "--home", "new/gateway", "-", input=invited.stdout, check=False)
        said += joined.stderr
        if joined.returncode == 0:
            c.down("b-g1")
            shutil.rmtree("b-g1")
            os.rename("new", "b-g1")
            c.up("b-g1", secret=True)
    done = c.work("ada", "a", "run", "-i", "stage:s", "--reduce", "concat", "-o", "out", "--", "cat", check=False)
    if done.returncode:
        return f"invite and join said {said!r}, and then: {done.stderr.strip().splitlines()[-1]}"


main(case)
