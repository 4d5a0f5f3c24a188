#!/usr/bin/env python3
"""A site is removed as the guide says: it drains itself, and is dismissed and revoked. A site of that name joins later, with new
hosts. Nobody has drained that one, so it gets work.

CONTROL=1 removes the first site without a drain.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 1), "c": (1, 1, 1), "d": (1, 0, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    if not CONTROL:
        c.order("d-g0", "drain", "d")
    c.order("a-g0", "dismiss", "d", root=True)
    c.order("a-g0", "revoke", "d", root=True)
    for host in c.hosts("d"):
        c.down(host)
        shutil.rmtree(host)
    c.init()
    for host in c.hosts("d"):
        c.up(host, secret=True)
    c.order("a-g0", "renew")
    time.sleep(3)
    c.wait_for_nodes("ada", "a")
    done = c.work("ada", "a", "run", "--sites", "d", "--tasks", 1, "--reduce", "concat", "-o", "out", "--", "id", check=False, limit=25)
    if done.returncode and "d is drained" in c.order("a-g0", "doctor", check=False).stdout:
        return f"the new site is drained: {done.stderr.strip().splitlines()[-2]}"
    assert done.returncode == 0


main(case)
