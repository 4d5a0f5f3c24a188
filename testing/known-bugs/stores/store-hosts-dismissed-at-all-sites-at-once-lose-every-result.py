#!/usr/bin/env python3
"""No fault. Every site has a new store host, and `gridspan dismiss` of the old one runs at all three at once, as with pdsh.
Each old host is stopped and wiped only after its command has returned. CONTROL=1: the commands run two seconds after each other."""
from lib import *


def case():
    old = ["a-s0", "b-s0", "c-s0"]
    c = WithStores(stores=old, round_trip=0.02, mbit=50)
    made = c.random_result("night", 32)
    c.all_whole(120)
    for site in "abc":
        c.add_store(f"{site}-s1", 400)

    def retire(host):
        c.dismiss(host, limit=150)
        c.destroy(host)

    if CONTROL:
        for host in old:
            retire(host)
            time.sleep(2)
    else:
        c.each(old, retire)
    if failure := c.fetches("ada", "a", "night", made, limit=100):
        said = [line.strip() for line in c.ada("status").stdout.splitlines() if "lost" in line]
        return f"all three dismissals exited with 0, and the result is gone: {failure}; status says {said}"


main(case)
