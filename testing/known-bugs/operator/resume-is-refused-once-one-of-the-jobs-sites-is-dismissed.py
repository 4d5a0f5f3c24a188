#!/usr/bin/env python3
"""A job with `--sites c,d` is cancelled, and its finished chunks are kept. Then d is removed. `resume`, which takes no `--sites`, must carry it on at c.

CONTROL=1 only drains d.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 1), "c": (1, 1, 1), "d": (1, 0, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(2 << 20))
    shots = ["--input", "surveys/shots", "--split", "bytes:100000"]
    c.work("ada", "a", "submit", "--id", "night", *shots, "--sites", "c,d", "--reduce", "concat", "--", "sh", "-c", "sleep 1; cat")
    time.sleep(3)
    c.work("ada", "a", "cancel", "night")
    for order in ["drain"] if CONTROL else ["drain", "dismiss"]:
        c.order("a-g0", order, "d", root=True)
    c.work("ada", "a", "renew")
    done = c.work("ada", "a", "resume", "night", check=False)
    if done.returncode:
        return f"`resume` exits {done.returncode}: {done.stderr.strip()}"
    c.work("ada", "a", "wait", "night")
    return c.fetches("ada", "a", "night", digest("surveys/shots"))


main(case)
