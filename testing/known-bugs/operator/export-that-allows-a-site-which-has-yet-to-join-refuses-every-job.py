#!/usr/bin/env python3
"""An export's `sites` names a site that has yet to join. It says where the survey may be computed on, so a job runs at the others.

CONTROL=1 names only the members.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "w") as survey:
        survey.write("shot\n")
    with open("surveys/gridspan-export.toml", "w") as rules:
        rules.write(f"sites = {['a', 'b'] if CONTROL else ['a', 'b', 'd']}\n")
    done = c.work("ada", "a", "run", "-i", "surveys/shots", "--split", "file", "--reduce", "concat", "-o", "out", "--", "cat", check=False)
    if done.returncode:
        return f"a command with no --sites exits {done.returncode}: {done.stderr.strip()}"


main(case)
