#!/usr/bin/env python3
"""A centre purges files of over 30 days from the scratch disk that has a node's cache. The node must start again.

The cache's lock and claims are never touched after its first day, so they go, while recent chunks stay.
CONTROL=1: nothing is purged.
"""

import os
import subprocess

from lib import CONTROL, Consortium, main, until


def case():
    consortium = Consortium(settings="cache = []")
    consortium.user("ada", "a-g0")
    cache = os.path.abspath("scratch/gridspan-cache")
    consortium.down("b-n0")
    consortium.up("b-n0", "--cache", f"{cache}=100")
    until("the cache is made", lambda: os.path.exists(f"{cache}/index"))
    consortium.down("b-n0")
    subprocess.run(["find", cache, "-exec", "touch", "--date=40 days ago", "{}", "+"], check=True)

    consortium.up("b-n0")
    consortium.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(1_000_000))
    job = ["--sites", "b", "--input", "surveys/shots", "--split", "bytes:100000", "--reduce", "concat", "--output", "copy"]
    consortium.work("ada", "a", "run", *job, "--", "cat")
    until("a chunk is cached", lambda: any(len(name) == 64 for name in os.listdir(f"{cache}/objects")))
    consortium.down("b-n0")

    if not CONTROL:
        subprocess.run(["find", "scratch", "-type", "f", "-atime", "+30", "-mtime", "+30", "-delete"], check=True)
    started = consortium.up("b-n0", check=False)
    if started.returncode:
        return f"the node no longer starts: {started.stderr.strip()}"
    done = consortium.work("ada", "a", "run", *job, "--", "tac", check=False, limit=30)
    return f"the site computes nothing: {consortium.log('b-n0').splitlines()[-1]}" if done.returncode else None


main(case)
