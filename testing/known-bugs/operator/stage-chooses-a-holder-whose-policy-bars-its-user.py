#!/usr/bin/env python3
"""The other sites' policies admit only their own users. A stage names no site, and its user's own site could hold it.
It must be made there, or be refused.

CONTROL=1 names that site.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    for site in "bc":
        with open(f"{c.home(site + '-g0')}/policy.toml", "w") as file:
            file.write(f'[[allow]]\nsites = ["{site}"]\n')
    c.wait_for_nodes("ada", "a")
    time.sleep(4)
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(40000))
    stage = ["stage", "--name", "survey", "--copies", 1, "--input", "surveys/shots", "--split", "bytes:10000"]
    if c.work("ada", "a", *stage, *["--sites", "a"] * CONTROL, check=False, limit=45).returncode == 124:
        return f"the stage has not ended after 45 s: {c.work('ada', 'a', 'status', 'stage:survey').stdout.splitlines()[:2]}"


main(case)
