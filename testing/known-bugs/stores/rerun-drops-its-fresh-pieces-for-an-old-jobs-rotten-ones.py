#!/usr/bin/env python3
"""Site c's replica is away. A bit of an old job's result rots on a's store host. The user removes that job and computes it again.
Site b is lost after "done", and c returns. The new job's result must survive. CONTROL=1: the new job's result has other bytes."""
from lib import *

KERNEL = "import random, sys; sys.stdout.buffer.write(random.Random(sys.argv[1]).randbytes(2 << 20))"


def case():
    c = WithStores(stores=["a-s0", "b-s0", "c-s0"])
    run = lambda job, seed: c.ada("run", "--id", job, "--tasks", 4, "--reduce", "concat", "-o", job, "--", "python3", "-c", KERNEL, seed, limit=120)
    c.signal("c-r0", signal.SIGSTOP)
    until("a and b go on alone", lambda: len(c.whole()) == 2)
    run("old", 1)
    old = c.files("a-s0", "shares")
    flip(old[0], 100)
    c.ada("remove", "old")
    run("new", 2 if CONTROL else 1)
    c.lose_site("b")
    kept = c.files("a-s0", "shares")
    c.signal("c-r0", signal.SIGCONT)
    until("a and c have a scheduler", lambda: c.status("ada", "a", "new"))
    if failure := c.fetches("ada", "a", "new", digest("new"), limit=100):
        return f"the job was done, but a had kept {len(set(old) & set(kept))} old pieces unread, in place of its new ones: {failure}"
    if not CONTROL and not set(old) & set(kept):
        say("the old pieces had gone")


main(case)
