#!/usr/bin/env python3
"""A site with a store host is removed as the guide says, and its hosts are stopped. `upgrade status` must not miss any of them, since
`upgrade finish` is refused while it does.

CONTROL=1 gives the site no store host.
"""
from lib import *


def case():
    c = Consortium(dict.fromkeys("abcd", (1, 1, 1)))
    if not CONTROL:
        c.add_store("d-s0")
    for words in ["drain d", "dismiss d/replica/r0", "dismiss d"]:
        c.order("a-g0", *words.split(), root=True)
    c.each(c.hosts("d") + ([] if CONTROL else ["d-s0"]), c.down)
    time.sleep(5)
    missed = lambda: [" ".join(row.split()) for row in c.order("a-g0", "upgrade", "status").stdout.splitlines() if "no answer" in row]
    if rows := missed():
        codes = [c.order("a-g0", order, "d/store/s0", root=True, check=False, limit=15).returncode for order in ["dismiss", "revoke"]]
        return f"d has been dismissed, and `upgrade status` lists {rows}. To dismiss and revoke that host exits {codes}, and leaves {missed()}"


main(case)
