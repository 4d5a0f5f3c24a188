#!/usr/bin/env python3
"""A site's gateway is down. Meanwhile two replicas are added elsewhere, and the leading one is dismissed. Then the first site's
daemons are restarted, and all four replicas run. Its replica must vote again. CONTROL=1: only the gateway is started."""
from lib import *


def case():
    c = Consortium({site: (1, 1, 0) for site in "abc"})
    c.user("ada", "a-g0")
    time.sleep(2)
    site = c.status("ada", "a")["scheduler"]["site"]
    away = "b" if site == "c" else "c"
    c.down(f"{away}-g0")

    added = [f"{other}-r1" for other in "abc" if other != away]
    for host in added:
        c.list_replica(host)
    c.init(host="a-g0")
    for host in added:
        c.up(host, secret=True)
    until("four replicas vote", lambda: sum(it["voting"] and it["peer"]["site"] != away for it in c.status("ada", "a").get("replicas", [])) == 4)
    c.order("a-g0", "dismiss", f"{site}/replica/r0", root=True, limit=90)
    c.down(f"{site}-r0")

    if not CONTROL:
        c.down(f"{away}-r0")
    c.up(f"{away}-g0")
    if not CONTROL:
        c.up(f"{away}-r0")
    done = c.order("a-g0", "upgrade", "wait", "--timeout", "40s", check=False, limit=80)
    if done.returncode:
        return f"all hosts have run for 40 s, and {done.stderr.strip()}"


main(case)
