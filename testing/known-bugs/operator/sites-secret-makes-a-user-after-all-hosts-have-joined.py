#!/usr/bin/env python3
"""Site a gets a second gateway by `invite a/gateway/g1=HOST:PORT` (the example in `invite --help`), and it is added to the file. Some day `init` is run
again on the offline machine. All of a's gateways and replicas have joined, so its secret "can only add nodes to that site", and it is handed
to Slurm as the guide says. Somebody who reads it must not be able to become a user.

CONTROL=1 adds the gateway by `init` and `up`.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.work("ada", "a", "run", "--id", "night", "--tasks", 2, "--reduce", "concat", "--output", "night", "--", "echo", "oil")
    c.list_gateway("a-g1")
    if CONTROL:
        c.init()
        c.up("a-g1", secret=True)
    else:
        invitation = c.order("a-g0", "invite", "a/gateway/g1=" + c.gateways["a-g1"], root=True).stdout
        c.gs("join", "--home", c.home("a-g1"), "-", input=invitation)
        c.up("a-g1")
    until("doctor is content", lambda: c.order("a-g1", "doctor", check=False).returncode == 0)
    c.init()
    # On the thief's own machine, which needs no network.
    c.gs("-n", "sh", "-ec", f"""ip link set lo up; gridspan up secrets/a.secret --folder stolen --host {c.gateways["a-g1"].split(":")[0]}
         gridspan invite --home stolen/gateway a/user/ada --existing | gridspan join --home users/thief -; gridspan down --folder stolen""", program="unshare")
    c.order("a-g0", "revoke", "a/node")
    time.sleep(2)
    if not (wrong := c.fetches("thief", "b", "night", digest("night"))):
        c.work("thief", "b", "remove", "night")
        return "with a's secret alone, made after all its hosts had joined, and after the remedy `revoke a/node`, a stranger fetches ada's result and removes it"
    say(wrong)


main(case)
