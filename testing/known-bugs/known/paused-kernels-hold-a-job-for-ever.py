#!/usr/bin/env python3
"""A job has four chunks of a second each, at one site of four nodes. Their first attempts are all paused by SIGSTOP, and any later attempt would succeed.
VARIANT=one (one chunk) and VARIANT=set (one chunk with --nodes 2) leave nodes idle, and those hold. CONTROL=1: nothing is paused."""
from lib import *
def case():
    with Lab(nodes={"a": 4, "b": 1, "c": 1}) as L:
        shape = {"all": "--tasks 4", "one": "--tasks 1", "set": "--tasks 1 --nodes 2"}[os.environ.get("VARIANT", "all")]
        write(L.dir("a") / "k", f"#!/bin/sh\nmkdir {L.shared}/first$GRIDSPAN_CHUNK 2>/dev/null && {'true' if CONTROL else 'kill -STOP $$'}\nsleep 1; echo hello\n", 0o755)
        r = L.sh("a", f"gridspan run --id j --sites a {shape} --reduce concat -o out -- ./k", t=100)
        if r.returncode == 137: defect("no second attempt in 100 s. status says: " + last(L.sh("a", "gridspan status j").said))
        need(r.returncode == 0, r.said)
main(case)
