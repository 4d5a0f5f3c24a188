#!/usr/bin/env python3
"""All machines are stopped, and the store hosts are slower to come back than the rest. Their disks are sound.
Meanwhile no replica may be shown as recovered, and no result be called lost. CONTROL=1: site c's store host is back."""
from lib import *


def case():
    c = WithStores(stores=["a-s0", "b-s0", "c-s0"])
    made = c.random_result("night", 8)
    c.all_whole()
    c.each([*c.replicas, *c.stores], c.down)
    c.each(c.replicas, c.up)
    late = c.stores[:2] if CONTROL else c.stores
    c.each(set(c.stores) - set(late), c.start_store)
    seen = []
    # A log host rightly copies a result to its own disk if only one site has it.
    b_lacks_it = lambda: not any(path.endswith(f"-{8 * MB}") for path in c.files("b-r0", "blob_store"))
    if (waited := c.order("a-g0", "upgrade", "wait", "--timeout", "30s", check=False)).returncode == 0 and b_lacks_it():
        seen.append(f"`upgrade wait`: {waited.stdout.strip()}")
    doctor = c.order("a-g0", "doctor", check=False).stdout
    seen += [f"`doctor`: {line.strip()}" for line in doctor.splitlines() if "no replica has" in line or "remove and run again" in line]
    if c.dismiss("a-s0", check=False, limit=10).returncode == 0 and b_lacks_it():
        seen.append("`dismiss a/store/s0` returns at once")
    c.each(late[1:], c.start_store)
    if failure := c.fetches("ada", "a", "night", made):
        raise SetupFailed(failure)
    return "; ".join(seen)


main(case)
