#!/usr/bin/env python3
"""Both holders of a stage are dismissed at the same time. One must be refused, and go on as it was.

CONTROL=1 dismisses them in turn.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 1), "c": (1, 1, 1), "d": (1, 0, 1), "e": (1, 0, 1)}, round_trip=0.15)
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(4 << 20))
    stage = ["stage", "--input", "surveys/shots", "--split", "bytes:100000"]
    c.work("ada", "a", *stage, "--name", "monday", "--sites", "d,e")
    dismiss = lambda site: c.order("a-g0", "dismiss", site, root=True, check=False, limit=15).returncode
    codes = list(map(dismiss, "de")) if CONTROL else c.each("de", lambda site: time.sleep(0.15 * (site == "e")) or dismiss(site))
    if codes == [0, 0]:
        return "both holders were dismissed"
    left = "d" if codes[0] else "e"
    done = c.work("ada", "a", *stage, "--name", "tuesday", "--sites", left, "--copies", "1", check=False, limit=30)
    if done.returncode:
        wait = c.order("a-g0", "upgrade", "wait", "--timeout", "5s", check=False).returncode
        return f"the dismissals exit {codes}, `upgrade wait` {wait}, and a new stage at {left} {done.returncode}: {done.stderr.strip().splitlines()[-1]}"


main(case)
