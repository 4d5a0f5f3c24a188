#!/usr/bin/env python3
"""Each holder of a stage in turn gets an empty cache disk, and its operator waits for `upgrade wait`, which takes any home of the site.
Here that is a node's. The stage must survive.

CONTROL=1 waits at the gateway's home.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(4 << 20))
    stage = ["stage", "--input", "surveys/shots", "--split", "bytes:100000"]
    c.work("ada", "a", *stage, "--name", "monday", "--sites", "b,c")
    for site in "bc":
        c.down(f"{site}-g0")
        shutil.rmtree(c.data(f"{site}-g0") + "/cache")
        c.up(f"{site}-g0")
        said = c.all_vote(f"{site}-g0" if CONTROL else f"{site}-n0").stdout.strip()
    done = c.work("ada", "a", "run", "--input", "stage:monday", "--reduce", "concat", "--output", "copy", "--", "cat", check=False, limit=30)
    if done.returncode == 0:
        return None if digest("copy") == digest("surveys/shots") else "a job on the stage exits 0 with other bytes"
    return f"`upgrade wait` said \"{said}\" after each step, and a job exits {done.returncode}: {done.stderr.strip().splitlines()[-1]}"


main(case)
