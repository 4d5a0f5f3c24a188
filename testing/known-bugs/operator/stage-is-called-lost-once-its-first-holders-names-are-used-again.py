#!/usr/bin/env python3
"""The holders of a stage, d and e, are dismissed in turn, and a reserve takes it over. Later two sites join under those names.
No host has failed, so the stage must still be read.

CONTROL=1 gives the new sites other names.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 1), "c": (1, 1, 1), "d": (1, 0, 1), "e": (1, 0, 1)})
    c.user("ada", "a-g0")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(4 << 20))
    c.wait_for_nodes("ada", "a")
    stage = ["stage", "--input", "surveys/shots", "--split", "bytes:1000000", "--name", "monday", "--sites", "a,d,e"]
    c.work("ada", "a", *stage)
    for site in "de":
        c.order("a-g0", "dismiss", site, root=True)
        c.work("ada", "a", "wait", "stage:monday", check=False)
        c.order("a-g0", "revoke", site, root=True)
        for host in c.hosts(site):
            c.down(host)
            shutil.rmtree(host)
        del c.gateways[f"{site}-g0"]
        c.nodes.remove(f"{site}-n0")
    read = ["run", "--input", "stage:monday", "--reduce", "concat", "--output", "copy", "--sites", "a", "--", "cat"]
    c.work("ada", "a", *read)
    for site in "fg" if CONTROL else "de":
        c.list_gateway(f"{site}-g0")
    c.init()
    for host in list(c.gateways)[3:]:
        c.up(host, secret=True)
    time.sleep(10)
    said = c.work("ada", "a", "status", "stage:monday", check=False)
    done = c.work("ada", "a", *read, check=False, limit=60)
    if done.returncode:
        return f"a job on the stage exits {done.returncode}, and `status` says: {(said.stdout + said.stderr).strip().splitlines()[-1]}"


main(case)
