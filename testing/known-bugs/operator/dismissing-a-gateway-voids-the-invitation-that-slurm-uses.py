#!/usr/bin/env python3
"""A site's allocations join with an invitation for 90 days, as operating.md advises. The gateway that made it is dismissed, not revoked, and
`dismiss` says that what it has issued stays valid. The next allocation must be able to join.

CONTROL=1: the other gateway made the invitation.
"""
from lib import *


def case():
    c = Consortium({"a": (2, 1, 1), "b": (1, 1, 1), "c": (1, 1, 1)})
    invitation = c.order("a-g0" if CONTROL else "a-g1", "invite", "a/node", "--expires", "90days").stdout
    said = c.order("a-g0", "dismiss", "a/gateway/g1", root=True).stdout
    c.down("a-g1")
    joined = c.gs("join", "--home", "allocation", "-", input=invitation, check=False)
    if joined.returncode and "invitation" not in said:
        return f"`dismiss` said \"{said.splitlines()[-1]}\", and `join` says: {joined.stderr.strip()}"


main(case)
