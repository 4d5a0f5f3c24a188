#!/usr/bin/env python3
"""A user's home gets a new key with `join --again` while a command of hers waits for a job. The home must go on working.

CONTROL=1 has no command wait.
"""
from lib import *


def case():
    c = Consortium(init=["--certificate-life", "100s"])
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    c.work("ada", "a", "submit", "--id", "night", "--tasks", 1, "--reduce", "concat", "--", "sleep", 600)
    if not CONTROL:
        subprocess.Popen(["gridspan", "wait", "night"], env=os.environ | c.environment("ada", "a"), stderr=subprocess.DEVNULL)
    time.sleep(2)
    invitation = c.order("a-g0", "invite", "a/user/ada", "--existing").stdout
    c.gs("join", "--again", "--home", f"{c.folder}/users/ada", "-", input=invitation)
    c.work("ada", "a", "status", "night")
    time.sleep(25)
    done = c.work("ada", "a", "status", "night", check=False)
    if done.returncode:
        invitation = c.order("a-g0", "invite", "a/user/ada", "--existing").stdout
        again = c.gs("join", "--again", "--home", f"{c.folder}/users/ada", "-", input=invitation, check=False)
        return f"`status` exits {done.returncode}, and one more `join --again` {again.returncode}: {done.stderr.strip()[-300:]}"


main(case)
