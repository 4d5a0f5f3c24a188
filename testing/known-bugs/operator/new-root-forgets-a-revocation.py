#!/usr/bin/env python3
"""A new root key is made, and its secrets go out to the sites. Before they are used, a user of site b is revoked with the root key that is still in force.
Then every gateway changes to the new root. She must stay revoked.

CONTROL=1 revokes her just before the new key is made.
"""
import re
from lib import *


def case():
    c = Consortium()
    c.user("eve", "b-g0")
    job = lambda: c.work("eve", "b", "run", "--tasks", 1, "--reduce", "concat", "--output", "out", "--", "echo", "in", check=False)
    until("eve can work", lambda: job().returncode == 0)
    old = c.root
    revoke = lambda: c.order("a-g0", "revoke", "b/user/eve", "--root", old)
    if CONTROL:
        revoke()
    c.root += "-new"
    fingerprint = re.search(r"--new-root (\S+)`", c.init("--new-root", host="a-g0").stdout)[1]
    if not CONTROL:
        revoke()
    until("eve is shut out", lambda: "revoked" in job().stderr)
    for host in c.gateways:
        c.up(host, "--new-root", fingerprint, secret=True)
    c.all_vote()
    time.sleep(2)
    if (done := job()).returncode == 0:
        return "the revoked user runs a job again after the root was replaced, and no command has warned"
    say(done.stderr.strip())


main(case)
