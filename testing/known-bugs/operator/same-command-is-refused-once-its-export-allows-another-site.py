#!/usr/bin/env python3
"""A job with an id is done. Its export's owner then allows one more site. The same command must attach to the job, and give its result.

CONTROL=1 changes only `users`.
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
    run = ["run", "--id", "night", "--input", "surveys/shots", "--split", "bytes:100000", "--reduce", "concat", "--output", "copy", "--", "cat"]
    c.work("ada", "a", *run)
    with open("surveys/gridspan-export.toml", "w") as file:
        file.write('sites = ["a", "b"]\nusers = ["ada"]\n' if CONTROL else 'sites = ["a", "b", "c"]\n')
    done = c.work("ada", "a", *run, check=False)
    if done.returncode:
        return f"the same command exits {done.returncode}: {done.stderr.strip()}"


main(case)
