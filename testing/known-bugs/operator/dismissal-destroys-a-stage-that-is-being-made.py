#!/usr/bin/env python3
"""One of a site's two gateways is dismissed, and stopped once that has returned, while a stage with one copy is being made there.
No host fails, so the stage must be made.

CONTROL=1 lets the stage finish first.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (2, 1, 1), "c": (1, 1, 1)}, round_trip=0.05)
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(4 << 20))
    stage = ["stage", "--input", "surveys/shots", "--split", "bytes:4000"]
    words = ["gridspan", *stage, "--name", "monday", "--sites", "b", "--copies", "1"]
    staging = subprocess.Popen(words, env=os.environ | c.environment("ada", "a"), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    until("it has begun", lambda: c.status("ada", "a", "stage:monday").get("saved", 0) >= 10, pause=0.05)
    if CONTROL:
        staging.wait(60)
    c.kill("b-n0")  # Its allocation ends, so the stage waits.
    c.order("a-g0", "dismiss", "b/gateway/g1", root=True)
    c.down("b-g1")
    c.up("b-n0")
    said = staging.communicate(timeout=80)[0].strip().splitlines()[-1]
    done = c.work("ada", "a", "run", "--input", "stage:monday", "--reduce", "concat", "--output", "copy", "--", "cat", check=False, limit=30)
    if done.returncode == 0:
        return None if digest("copy") == digest("surveys/shots") else "a job on the stage exits 0 with other bytes"
    return f"`dismiss` exited 0, `stage` exits {staging.returncode} and a job on it {done.returncode}: {said}"


main(case)
