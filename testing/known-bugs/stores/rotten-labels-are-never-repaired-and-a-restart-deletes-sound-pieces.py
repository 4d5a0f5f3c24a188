#!/usr/bin/env python3
"""One bit rots on one store host at a time, in a label. After each, the scrub has time for a whole round, the result is fetched,
and `upgrade wait` says that all have recovered. No byte of the result itself is ever damaged. Then the store hosts are stopped and started.
CONTROL=1: the bit rots in the piece itself, and not in its label."""
from lib import *


def case():
    c = WithStores(stores=["a-s0", "b-s0", "c-s0"])
    made = c.random_result("night", 6)
    c.all_whole()
    c.ada("fetch", "night", "--range", "0:64", "-o", "head")
    head = open("head", "rb").read()
    for host in c.stores:
        [share] = [path for path in c.files(host, "shares") if open(path, "rb").read(64) == head]
        rotten = share if CONTROL else share.replace("/shares/", "/labels/")
        flip(rotten, 100)
        before = digest(rotten)
        # A store host rests for 30 s between rounds, and a round of 6 MB takes 3 s.
        is_mended = within(45, lambda: not os.path.exists(rotten) or digest(rotten) != before)
        if failure := c.fetches("ada", host[0], "night", made):
            raise SetupFailed(failure)
        say(host, "mended" if is_mended else "not mended;", c.all_vote().stdout.strip())
    c.each(c.stores, c.down)
    c.each(c.stores, c.start_store)
    if failure := c.fetches("ada", "a", "night", made, limit=100):
        left = [len(c.files(host, "shares")) for host in c.stores]
        return f"no rotten label was noticed, and at a restart each store host deleted its sound piece ({left} of 6 are left): {failure}"


main(case)
