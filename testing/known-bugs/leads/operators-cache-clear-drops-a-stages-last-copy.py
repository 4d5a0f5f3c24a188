#!/usr/bin/env python3
"""The operators of both holders empty their caches, which is said to cost only time. The stage's files have changed since.
CONTROL=1: the user clears her caches instead."""
from lib import *


def case():
    c = Consortium()
    survey = write(c.surveys + "/survey.bin", raw := b"".join(b"MARKER" + os.urandom(99994) for _ in range(4)))
    c.work("ada@a", "stage", "--name", "monday", "--sites", "b,c", "--input", survey, "--split", "bytes:100000")
    write(survey, os.urandom(400000))
    said = ""
    for site in "bc":
        done = c.work("ada@a", "cache", "--clear") if CONTROL else c.order(f"{site}-g0", "cache", "--clear", check=False)
        said = done.stdout + done.stderr
    if "monday" in said and "last" in said:
        return  # a warning or a refusal
    require(done.returncode == 0, done)
    left = sum(c.cached(site, b"MARKER") for site in "abc")
    done = c.work("ada@a", "run", "--input", "stage:monday", "--reduce", "concat", "-o", "out", "--", "cat", check=False, limit=20)
    if done.returncode == 0 and read("out") == raw:
        return
    require(left == 0, done)
    waited = c.work("ada@a", "wait", "stage:monday", check=False, limit=10).returncode
    return (f"`cache --clear` exits 0 with no warning, and no copy is left; the stage is still {c.status('ada@a', 'stage:monday').get('state')!r}, "
            f"`wait` exits {waited}, and a job on it " + ("still waits after 20 s" if done.returncode == 124 else f"exits {done.returncode}"))


main(case)
