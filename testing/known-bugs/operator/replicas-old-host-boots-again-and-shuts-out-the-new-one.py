#!/usr/bin/env python3
"""A replica's machine dies. As docs/design/faults.md says, it is started elsewhere "on an empty folder, with its old home ... Nothing else."
Later the old machine boots again, and its daemon starts. One of the two must go on serving as that replica, so that the loss of another site stops nothing.
Links are 50 Mb/s and 60 ms.

CONTROL=1 leaves the old machine off.
"""
from lib import *


def case():
    c = Consortium(round_trip=0.06, settings="cap = [" + ", ".join(f'{{ to = "{site}", mbit = 50 }}' for site in "abc") + "]")
    c.user("ada", "a-g0")
    job = lambda: c.work("ada", "a", "run", "--tasks", 2, "--reduce", "concat", "--output", "out", "--", "head", "-c", 10_000_000, "/dev/urandom", check=False, limit=40)
    c.kill("b-r0")
    os.rename("b-r0", "b-r9")
    shutil.copytree("b-r9/replica", "b-r0/replica")
    c.up("b-r0")
    c.all_vote()
    until("a first job", lambda: job().returncode == 0)
    if not CONTROL:
        c.up("b-r9")
    time.sleep(5)
    doctor = c.order("a-g0", "doctor", check=False).stdout.splitlines()[0]
    c.kill(*c.hosts("c"))
    time.sleep(3)
    if (done := job()).returncode:
        return f"with sites a and b whole, a job exits {done.returncode} ({done.stderr.strip()[-120:]!r}); before c was lost, doctor said: {doctor[:100]}"


main(case)
