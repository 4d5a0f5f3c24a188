#!/usr/bin/env python3
"""Of three replicas, a follower's process is killed, and the leader is lost before it is started again, a second later.
No machine restarts. Two of three then run, so work must go on. CONTROL=1: the other follower is lost instead of the leader."""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    run = ["run", "--tasks", 1, "--reduce", "concat", "--output", "out", "--", "echo", "image"]
    c.work("ada", "a", *run)
    time.sleep(2)
    lost = c.status("ada", "a")["scheduler"]["site"] + "-r0"
    restarted, other = [host for host in c.replicas if host != lost]
    c.kill(restarted)
    c.kill(other if CONTROL else lost)
    c.up(restarted)
    if not within(40, lambda: c.work("ada", "a", *run, check=False, limit=15).returncode == 0):
        why = [line for line in c.log(restarted).splitlines() if "waits" in line]
        return f"two of three replicas run, and no job is taken for 40 s: {why[-1:]}"


main(case)
