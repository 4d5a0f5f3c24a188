#!/usr/bin/env python3
"""The files of site a's store host are deleted while it runs, as by a purge of scratch space. The scrub gets time for two rounds.
Site b then replaces its store host by the guide, and after `dismiss` has returned, site c is lost.
CONTROL=1: a's files are cut to nothing and not deleted, which the scrub does find."""
from lib import *


def case():
    c = WithStores(stores=["a-s0", "b-s0", "c-s0"], round_trip=0.02, mbit=30)
    made = c.random_result("night", 12)
    c.all_whole(120)
    for path in c.files("a-s0", "shares"):
        os.truncate(path, 0) if CONTROL else os.remove(path)
    held = lambda: sum(os.path.getsize(path) >= MB for path in c.files("a-s0", "shares") if os.path.exists(path))
    within(80, lambda: held() == 12)  # a store host rests for 30 s between rounds, and a round of 12 MB takes 6 s
    said, pieces = c.all_vote().stdout.strip(), held()
    c.add_store("b-s1", 400)
    c.dismiss("b-s0", limit=100)
    c.destroy("b-s0", "c-g0")
    c.lose_site("c")
    until("a and b have a scheduler", lambda: c.status("ada", "a", "night"))
    if failure := c.fetches("ada", "a", "night", made, limit=100):
        return f"80 s after its files went, a had {pieces} of 12 pieces, yet `upgrade wait` said '{said}' and `dismiss` returned: {failure}"
    if pieces < 12:
        return f"80 s after its files went, a had {pieces} of 12 pieces, yet `upgrade wait` said '{said}'"


main(case)
