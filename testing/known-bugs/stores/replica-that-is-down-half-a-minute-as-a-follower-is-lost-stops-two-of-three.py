#!/usr/bin/env python3
"""Of three replicas, a follower's process is stopped for 25 s, and meanwhile the other follower is lost. The leader runs throughout, and
no machine restarts. Two of three then run, so work must go on. CONTROL=1: the process is stopped for only a second."""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    run = ["run", "--tasks", 1, "--reduce", "concat", "--output", "out", "--", "echo", "image"]
    c.work("ada", "a", *run)
    time.sleep(4)
    leader = c.status("ada", "a")["scheduler"]["site"] + "-r0"
    restarted, lost = [host for host in c.replicas if host != leader]
    c.down(restarted)
    c.kill(lost)
    time.sleep(1 if CONTROL else 25)
    c.up(restarted)
    if not within(50, lambda: c.work("ada", "a", *run, check=False, limit=15).returncode == 0):
        why = [line for line in c.log(restarted).splitlines() if "waits" in line]
        return f"two of three replicas run, and no job is taken for 50 s: {why[-1:]}"


main(case)
