#!/usr/bin/env python3
"""All daemons run the next release but one store host, which is down. `upgrade finish` cannot be undone, so without
--without-absent it must be refused, and `upgrade status` must not say that every host is ready.

$GRIDSPAN_NEXT names the next release's program. CONTROL=1 leaves a replica behind instead.
"""
from lib import *


def case():
    c = WithStores()
    behind = "b-r0" if CONTROL else "b-s0"
    for host in c.hosts() + c.stores:
        if host != behind:
            c.down(host)
            c.programs[host] = os.environ["GRIDSPAN_NEXT"]
            c.up(host)
            c.all_vote()
    c.down(behind)
    until("it is missed", lambda: " 0.6.0 " not in (c.order("a-g0", "upgrade", "status", check=False).stdout or " 0.6.0 "))
    time.sleep(3)
    advice = until("status answers", lambda: c.order("a-g0", "upgrade", "status", check=False).stdout).splitlines()[-1]

    def finish():
        done = c.order("a-g0", "upgrade", "finish", check=False)
        return done if done.returncode == 0 or behind.replace("-", f"/{c.role(behind)}/") in done.stderr else None

    if until("finish succeeds, or names the host", finish, limit=30).returncode:
        return None
    c.up(behind)
    time.sleep(5)
    return f"status says \"{advice}\" and finish exits 0. The store host is then shut out, and its log says: {json.loads(c.log(behind).splitlines()[-1]).get('error')}"


main(case)
