#!/usr/bin/env python3
"""Of three replicas, a follower is lost as the leader's site goes out of reach for 25 s: its gateway is down. Near the end of that, the other
follower's process restarts, within a second. Two of three then run and are connected, so work must go on. CONTROL=1 leaves the restart out."""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    run = ["run", "--tasks", 1, "--reduce", "concat", "--output", "out", "--", "echo", "image"]
    c.work("ada", "a", *run)
    time.sleep(4)
    leader = c.status("ada", "a")["scheduler"]["site"]
    restarted, lost = [host for host in c.replicas if host[0] != leader]
    c.kill(f"{leader}-g0", lost)
    time.sleep(24)
    if not CONTROL:
        c.kill(restarted)
        c.up(restarted)
    c.up(f"{leader}-g0")
    if not within(50, lambda: c.work("ada", "a", *run, check=False, limit=15).returncode == 0):
        why = [line for line in c.log(restarted).splitlines() if "waits" in line]
        return f"two of three replicas run, and no job is taken for 50 s: {why[-1:]}"


main(case)
