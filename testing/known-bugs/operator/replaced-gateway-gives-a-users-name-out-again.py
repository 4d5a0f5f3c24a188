#!/usr/bin/env python3
"""S8. Site a's only gateway gets a new host while the other sites are out of reach. Its operator then invites a new user, whose name an
earlier one has. The newcomer must not get that one's results. CONTROL=1: the other sites are in reach."""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 0), "c": (1, 1, 0)})
    c.user("ada", "a-g0")
    c.work("ada", "a", "run", "--id", "night", "--tasks", 2, "--reduce", "concat", "--output", "out", "--", "echo", "image")
    c.kill("a-g0")
    shutil.rmtree("a-g0")
    invitation = c.order("b-g0", "invite", "a/gateway/g0", root=True).stdout
    away = [] if CONTROL else ["b-g0", "c-g0"]
    c.each(away, c.down)
    c.gs("join", "--home", c.home("a-g0"), "-", input=invitation)
    c.up("a-g0", secret=True)
    time.sleep(10)  # the site's own replica and node, which know Ada, are running all the while
    invited = c.order("a-g0", "invite", "a/user/ada", check=False)
    joined = c.gs("join", "--home", f"{c.folder}/users/newcomer", "-", input=invited.stdout, check=False)
    c.each(away, c.up)
    until("Ada fetches her result", lambda: not c.fetches("ada", "a", "night", digest("out")))
    time.sleep(5)
    if joined.returncode == 0 and not c.fetches("newcomer", "a", "night", digest("out")):
        return "a name was given out twice without --existing, and its second holder has fetched the first one's result"


main(case)
