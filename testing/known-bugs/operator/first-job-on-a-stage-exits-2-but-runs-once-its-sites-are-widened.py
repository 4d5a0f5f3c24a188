#!/usr/bin/env python3
"""An export's owner takes `sites` out of its rules. The next job on a stage of it, which has no --id, must run.
Exit 2 would mean that nothing was submitted.

CONTROL=1 leaves the rules as they are.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(1 << 20))
    with open("surveys/gridspan-export.toml", "w") as file:
        file.write('sites = ["a", "b"]\n')
    c.work("ada", "a", "stage", "--name", "monday", "--input", "surveys/shots", "--split", "bytes:100000")
    if not CONTROL:
        with open("surveys/gridspan-export.toml", "w") as file:
            file.write("# anywhere\n")
    done = c.work("ada", "a", "run", "--input", "stage:monday", "--reduce", "concat", "--output", "copy", "--", "cat", check=False)
    if done.returncode:
        listed = [line.split()[:2] for line in c.work("ada", "a", "status").stdout.splitlines() if line.startswith(" job-")]
        return f"`run` exits {done.returncode}, and status lists {listed}: {done.stderr.strip()}"


main(case)
