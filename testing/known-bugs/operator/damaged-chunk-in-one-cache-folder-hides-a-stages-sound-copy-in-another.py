#!/usr/bin/env python3
"""A gateway has a stage in its earlier cache folder. An ordinary job has left the same chunks in its present one, which is then
damaged. That folder has no copy of a stage, so this costs only time.

CONTROL=1 leaves it sound.
"""
import glob
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))
    survey, copy = ["-i", "surveys/shots", "--split", "bytes:20000"], ["--reduce", "concat", "-o", "out", "--", "cat"]
    c.work("ada", "a", "stage", "--name", "s", *survey, "--sites", "b", "--copies", 1)
    c.down("b-g0")
    c.up("b-g0", "--cache", f"{c.folder}/larger")
    c.wait_for_nodes("ada", "a")
    c.work("ada", "a", "run", "--sites", "b", *survey, *copy)
    cached = until("the chunks are cached", lambda: glob.glob("larger/objects/*"))
    if not CONTROL:
        with open(cached[0], "r+b") as chunk:
            chunk.write(b"rot")
    os.remove("out")
    done = c.work("ada", "a", "run", "-i", "stage:s", *copy, check=False, limit=60)
    if done.returncode:
        status = c.work("ada", "a", "status", "stage:s").stdout.splitlines()[-1]
        return f"{status}, but its reader exits {done.returncode}: {done.stderr.strip().splitlines()[-2][:200]}"
    assert digest("out") == digest("surveys/shots")


main(case)
