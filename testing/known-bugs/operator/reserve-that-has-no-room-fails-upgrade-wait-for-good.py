#!/usr/bin/env python3
"""A stage is held by d and e. Site d is dismissed. Its reserve is a, which nobody has named, and whose cache is too small for the stage.
The stage must stay readable, and the operators must still be able to upgrade.

CONTROL=1 gives that site room.
"""
from lib import *


class Sites(Consortium):
    def up(self, host, *more, **how):
        is_small = host in self.gateways and host[0] in "abc" and not CONTROL
        return super().up(host, *more, *(["--cache", f"{self.folder}/cache-{host}=4"] if is_small else []), **how)


def case():
    c = Sites({"a": (1, 1, 1), "b": (1, 1, 1), "c": (1, 1, 1), "d": (1, 0, 1), "e": (1, 0, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(24 << 20))
    for host in ["b-n0", "c-n0", "a-n0"]:
        c.down(host)
    c.up("a-n0")
    until("three sites have nodes", lambda: [s["site"] for s in c.status("ada", "a")["sites"] if s["nodes"]] == ["a", "d", "e"])
    c.work("ada", "a", "stage", "--input", "surveys/shots", "--split", "bytes:1000000", "--name", "monday")
    c.order("a-g0", "dismiss", "d", root=True)
    time.sleep(15)
    seen = []
    read = c.work("ada", "a", "run", "--input", "stage:monday", "--reduce", "concat", "--output", "copy", "--sites", "a", "--", "cat", check=False, limit=40)
    if read.returncode or digest("copy") != digest("surveys/shots"):
        seen.append(f"a job on the stage exits {read.returncode}: {read.stderr.strip()[-200:]}")
    for host in ["e-g0", "a-g0"]:
        wait = c.order(host, "upgrade", "wait", "--timeout", "20s", check=False)
        if wait.returncode:
            seen.append(f"`upgrade wait` at {host[0]} exits {wait.returncode}: {wait.stderr.strip()[-200:]}")
    return "; ".join(seen)


main(case)
