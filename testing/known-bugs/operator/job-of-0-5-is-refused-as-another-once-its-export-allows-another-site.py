#!/usr/bin/env python3
"""A job of release 0.5 has read an export with `sites`. After the upgrade the export allows one more site. The same command
attaches to the job, and does not tell its user to remove the result.

CONTROL=1 leaves the rules as they were.
"""
from lib import *


def case():
    c = Earlier("0_5")
    c.user("ada", "a-g0")

    def allow(*sites):
        with open("surveys/gridspan-export.toml", "w") as rules:
            rules.write(f"sites = {list(sites)}\n")

    def run():
        c.wait_for_nodes("ada", "a")
        return c.work("ada", "a", "run", "--id", "night", "-i", "surveys/shots", "--split", "file", "--reduce", "concat", "-o", "out", "--", "cat", check=False)

    with open("surveys/shots", "w") as survey:
        survey.write("shot\n")
    allow("a", "b")
    assert run().returncode == 0
    c.upgrade()
    if not CONTROL:
        allow("a", "b", "c")
    if (done := run()).returncode:
        return f"exit {done.returncode}: {done.stderr.strip()}"


main(case)
