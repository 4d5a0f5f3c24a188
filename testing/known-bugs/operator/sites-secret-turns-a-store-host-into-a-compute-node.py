#!/usr/bin/env python3
"""`init` says to run `up` with the new secret on every host, and that is how a host that was down learns its gateway's new address.
A store host must not begin to run users' programs for that, which a replica's host does only with `--node`.

CONTROL=1 runs it on the replica's host.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    c.add_store("b-s0")
    c.init(host="a-g0")
    host = "b-r0" if CONTROL else "b-s0"
    said = c.up(host, secret=True).stdout
    nodes = lambda: sum(site["nodes"] for site in c.status("ada", "a").get("sites", []))
    if within(8, lambda: nodes() > len(c.nodes)):
        return f"the store host is now a compute node too: {' '.join(line for line in said.splitlines() if 'Joining' in line)}"


main(case)
