#!/usr/bin/env python3
"""All other sites are down, and no job is open. "A site's operator needs nobody else for these, even while all other sites are down": `drain` must return.

CONTROL=1 leaves the other sites up.
"""
from lib import *


def case():
    c = Consortium()
    if not CONTROL:
        c.kill(*c.hosts("b"), *c.hosts("c"))
    time.sleep(3)
    if (done := c.order("a-g0", "drain", "a", check=False, limit=45)).returncode:
        return f"`drain` of an idle site has not returned after 45 s, and gives no reason: {done.stdout + done.stderr!r}"


main(case)
