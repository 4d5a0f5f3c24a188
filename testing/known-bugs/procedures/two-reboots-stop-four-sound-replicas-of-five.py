#!/usr/bin/env python3
"""L1, B2. Five replicas at three sites. Site c, with one, is lost. The machines of site b's two then restart, with their disks intact.
Four sound replicas of five run, so a result must be fetched. CONTROL=1: the two restart one after the other."""
from lib import *
import glob


def case():
    c = Consortium({"a": (1, 2, 1), "b": (1, 2, 0), "c": (1, 1, 0)})
    c.user("bob", "a-g0")
    c.work("bob", "a", "run", "--id", "night", "--tasks", 2, "--reduce", "concat", "--output", "out", "--", "echo", "image")
    c.kill("c-g0", "c-r0")
    for together in [["b-r0"], ["b-r1"]] if CONTROL else [["b-r0", "b-r1"]]:
        c.each(together, c.down)
        for mark in glob.glob("/dev/shm/gridspan-log-*"):  # a restart empties the memory; a's replicas never read theirs
            os.remove(mark)
        c.each(together, lambda host: c.up(host, check=False, limit=10))
        time.sleep(5)
    if not within(30, lambda: not c.fetches("bob", "a", "night", digest("out"), limit=15)):
        return "four sound replicas of five run, and nothing can be fetched: " + [l for l in c.log("b-r0").splitlines() if "waits" in l or "restarted" in l][-1][-260:]


main(case)
