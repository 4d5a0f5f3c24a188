#!/usr/bin/env python3
"""A gateway is dismissed, and its host is thrown away with its key. Whoever finds it starts it on a machine with no network, invites
himself as ada, and runs one command at the site. The operator then revokes the gateway, which is the remedy in docs/design/security.md
("Revoking a gateway ends all that it issued"). The thief must be shut out.

CONTROL=1 leaves out the thief's `renew` (which any command does by itself once the issuer is known to have left).
"""
from lib import *


def case():
    c = Consortium({"a": (2, 1, 1), "b": (1, 1, 0), "c": (1, 1, 0)})
    c.user("ada", "a-g0")
    c.work("ada", "a", "run", "--id", "night", "--tasks", 2, "--reduce", "concat", "--output", "night", "--", "echo", "oil")
    c.down("a-g1")
    shutil.copytree("a-g1", "found")
    c.order("a-g0", "dismiss", "a/gateway/g1", root=True)
    c.gs("-n", "sh", "-ec", """ip link set lo up; gridspan up --folder found
         gridspan invite --home found/gateway a/user/ada --existing | gridspan join --home users/thief -; gridspan down --folder found""", program="unshare")
    if not CONTROL:
        c.work("thief", "a", "renew")
    say(c.order("a-g0", "revoke", "a/gateway/g1").stdout.strip())
    time.sleep(3)
    if not (wrong := c.fetches("thief", "b", "night", digest("night"))):
        c.work("thief", "b", "remove", "night")
        return "after the gateway's revocation, the user whom its key certified fetches ada's result and removes it"
    say(wrong)


main(case)
