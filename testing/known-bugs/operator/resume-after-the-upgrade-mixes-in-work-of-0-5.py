#!/usr/bin/env python3
"""A job is cancelled under 0.5, which mangled a shell variable that has a broadcast file's name. It is resumed after the upgrade.
The guide says that work which a stopped job had kept is computed again, so the result must be that of a new job.

CONTROL=1 cancels it before any chunk has ended.
"""
from lib import *


def case():
    c = Earlier("0_5", {"a": (1, 1, 1), "b": (1, 1, 0), "c": (1, 1, 0)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("table", "w") as file:
        file.write("1500\n")
    job = ["--tasks", 6, "--reduce", "concat", "--broadcast", "v=table", "--", "sh", "-c", "sleep 3; v=$(cat {v}); echo speed ${v}"]
    c.work("ada", "a", "submit", "--id", "night", *job)
    if not CONTROL:
        until("some chunks end", lambda: c.status("ada", "a", "night").get("computed"))
    c.work("ada", "a", "cancel", "night")
    until("its work is kept", lambda: not c.status("ada", "a", "night")["is_salvaging"])
    c.upgrade()
    c.wait_for_nodes("ada", "a")
    c.work("ada", "a", "resume", "night")
    c.work("ada", "a", "wait", "night")
    c.work("ada", "a", "fetch", "night", "--output", "resumed")
    c.work("ada", "a", "run", "--output", "fresh", *job)
    if digest("resumed") != digest("fresh"):
        return f"exit 0 with {open('resumed').read().splitlines()}, where a new job gives {set(open('fresh').read().splitlines())}"


main(case)
