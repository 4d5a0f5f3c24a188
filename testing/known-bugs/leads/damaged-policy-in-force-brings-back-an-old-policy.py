#!/usr/bin/env python3
"""One of b's two gateways is down while the site bars Ada. It comes back with one bit flipped in `policy-in-force`.
CONTROL=1: the file is sound."""
from lib import *


def case():
    c = Consortium({"b": (2, 1, 1)})
    old, new = "[[allow]]\n", '[[allow]]\nsites = ["b"]\n'
    text = lambda host: os.path.exists(path := c.home(host) + "/policy.toml") and read(path).decode()
    record = c.home("b-g1") + "/policy-in-force"
    c.policy("b-g0", old)
    until("the other gateway has the policy", lambda: text("b-g1") == old and os.path.exists(record) and old.encode() in read(record))
    c.down("b-g1")
    write(c.home("b-g0") + "/policy.toml", new)
    until("the new policy is in force", lambda: new.encode() in read(c.home("b-g0") + "/policy-in-force"))
    job = ["submit", "--id", "barred", "--sites", "b", "--tasks", 2, "--reduce", "concat", "--", "sh", "-c", "echo $GRIDSPAN_SITE"]
    until("the job is accepted", lambda: c.work("ada@a", *job, check=False).returncode == 0)
    until("the job waits for the policy", lambda: "policy of b" in c.work("ada@a", "status", "barred", check=False).stdout, 90)
    if not CONTROL:
        damaged = bytearray(read(record))
        damaged[len(damaged) // 2] ^= 1
        write(record, damaged, 0o600)
    c.up("b-g1")
    until("the gateways agree", lambda: text("b-g0") == text("b-g1"))
    done = c.work("ada@a", "wait", "barred", check=False, limit=10)
    if text("b-g0") == old:
        return f"the old policy has replaced the new one on the sound gateway too, and `wait` for the barred user's job at b exits {done.returncode}"
    require(done.returncode == 124, done)


main(case)
