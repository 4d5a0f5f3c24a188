#!/usr/bin/env python3
"""An operator makes an invitation for a replica's new host, and the root key is replaced before it is used.
The `join` may fail, but then it must leave the replica that is running as it was.

CONTROL=1 does not try the invitation.
"""
from lib import *


def case():
    c = Consortium()
    invitation = c.order("b-g0", "invite", "b/replica/r0").stdout
    c.root += "-new"
    fingerprint = c.init("--new-root", host="a-g0").stdout.split("--new-root ")[1].split("`")[0]
    for gateway in c.gateways:
        c.up(gateway, "--new-root", fingerprint, secret=True)
    c.all_vote()
    said = ""
    if not CONTROL:
        joined = c.gs("join", "--home", "new-host/replica", "-", input=invitation, check=False)
        if joined.returncode == 0:
            return None
        said = joined.stderr.strip()
    time.sleep(5)
    waited = c.order("a-g0", "upgrade", "wait", "--timeout", "30s", check=False)
    if waited.returncode:
        return f"`join` failed with \"{said}\", and yet the replica is out: {waited.stderr.strip()}. Its log: {c.log('b-r0').splitlines()[-1][:200]}"


main(case)
