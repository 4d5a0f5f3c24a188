#!/usr/bin/env python3
"""Site b has one gateway, like two of the guide's three. Its hosts lose power. The gateway's host is replaced as the guide says, at the same address. The replica and the
node come back with their disks after the gateway's invitation has run out (a day by default, 8 s here). They must rejoin.

CONTROL=1 has the invitation last a day.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    time.sleep(2)
    c.kill(*c.hosts("b"))
    shutil.rmtree("b-g0")
    invitation = c.order("a-g0", "invite", "b/gateway/g0", "--expires", "1day" if CONTROL else "8s", root=True).stdout
    c.gs("join", "--home", c.home("b-g0"), "-", input=invitation)
    c.up("b-g0", secret=True)
    until("the new gateway is a member", lambda: c.status("ada", "b"))
    time.sleep(9)
    c.each(["b-r0", "b-n0"], c.up)
    if (done := c.order("a-g0", "upgrade", "wait", "--timeout", "30s", check=False)).returncode:
        doctor = c.order("b-r0", "doctor", check=False).stdout.splitlines()[0]
        return f"30 s after `up`, {done.stderr.strip()}; doctor on its host: {doctor}"


main(case)
