#!/usr/bin/env python3
"""A user stages tonight's survey at her own site and at one that takes visitors' jobs only later. Only her own site computes for that.

CONTROL=1 has no policy.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(4000))
    if not CONTROL:
        hour = time.localtime().tm_hour
        with open(c.home("b-g0") + "/policy.toml", "w") as policy:
            policy.write(f'[[allow]]\nsites = ["b"]\n[[allow]]\nhours = "{(hour + 3) % 24:02}:00-{(hour + 9) % 24:02}:00"\n')
        until("it is in force", lambda: "all of b" in c.order("b-g0", "site", "policy", check=False).stdout, 8)
        time.sleep(3)
    stage = ["stage", "--name", "monday", "--input", "surveys/shots", "--split", "bytes:1000", "--sites", "a,b"]
    if (done := c.work("ada", "a", *stage, check=False, limit=15)).returncode:
        return f"exit {done.returncode}: {done.stderr.strip()}"


main(case)
