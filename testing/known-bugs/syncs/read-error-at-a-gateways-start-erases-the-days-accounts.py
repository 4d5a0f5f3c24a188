#!/usr/bin/env python3
"""A site's only gateway is restarted, and one read of a day's accounts fails with EIO. No byte is harmed, so after a further restart
`usage` must show what it showed before.

CONTROL=1 has no error.
"""
import errno
from lib import *


def case():
    fault = Fault()
    c = Consortium(prepare=lambda c: c.variables.update({"b-g0": fault.variables}))
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    c.ada("run", "--sites", "b", "--tasks", 4, "--reduce", "concat", "--output", "out", "--", "sh", "-c", "sleep 1; echo done")
    usage = lambda: c.order("b-g0", "usage", check=False).stdout
    until("the accounts are saved", lambda: any(b"ada" in open(day, "rb").read() for day in glob.glob(f"{c.data('b-g0')}/accounts/day-*[0-9]")), 90)
    say(until("usage shows her", lambda: "ada" in usage() and usage()))
    c.down("b-n0")  # or it would send its last statement again
    for errors in [not CONTROL, 0]:
        c.down("b-g0")
        fault.begin("read", "/accounts/day-", errno.EIO, times=errors)
        if c.up("b-g0", check=False).returncode == 0:
            c.all_vote()
    if not within(10, lambda: "ada" in usage()):
        say(usage())
        return f"one failed read, and the site's `usage` no longer has ada's work; its folder has {sorted(os.listdir(c.data('b-g0') + '/accounts'))}"


main(case)
