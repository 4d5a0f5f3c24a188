#!/usr/bin/env python3
"""A stage with one copy is cancelled before it has saved a chunk. Later one of its holder's two gateways dies, and is dismissed.
It can have had nothing that counts, so the dismissal must return.

CONTROL=1 removes the stage first.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (2, 1, 1), "c": (1, 1, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(1 << 20))
    c.signal("b-n0", signal.SIGSTOP)
    words = ["gridspan", "stage", "--input", "surveys/shots", "--split", "file", "--name", "monday", "--sites", "b", "--copies", "1"]
    subprocess.Popen(words, env=os.environ | c.environment("ada", "a"), stderr=subprocess.DEVNULL)
    until("it is accepted", lambda: c.status("ada", "a", "stage:monday").get("saved") == 0, pause=0.05)
    c.work("ada", "a", "cancel", "stage:monday")
    c.signal("b-n0", signal.SIGCONT)
    if CONTROL:
        c.work("ada", "a", "remove", "stage:monday")
    c.kill("b-g1")
    done = c.order("a-g0", "dismiss", "b/gateway/g1", root=True, check=False, limit=60)
    if done.returncode:
        return f"`dismiss` exits {done.returncode}: {' '.join(done.stderr.strip().splitlines()[-2:])}"


main(case)
