#!/usr/bin/env python3
"""S3. A user's home has been stolen, and the thief has a job running. The operator runs `revoke`, then `invite --existing`, and the user
joins again, all while the site is cut off. The thief's job must be cancelled. CONTROL=1: she joins only once the site has been back a while."""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 0), "b": (1, 1, 1), "c": (1, 1, 0)})
    c.user("ada", "a-g0")
    shutil.copytree("users/ada", "users/thief")
    c.work("thief", "b", "submit", "--id", "stolen", "--tasks", 1, "--reduce", "concat", "--", "sleep", 200)
    links = lambda number: c.each(["b-g0", "c-g0"], lambda host: c.signal(host, number))
    links(signal.SIGSTOP)
    time.sleep(5)
    c.order("a-g0", "revoke", "a/user/ada")
    if CONTROL:
        links(signal.SIGCONT)
        time.sleep(15)
    invitation = c.order("a-g0", "invite", "a/user/ada", "--existing").stdout
    c.gs("join", "--again", "--home", f"{c.folder}/users/ada", "-", input=invitation)
    links(signal.SIGCONT)
    until("the site is back", lambda: c.status("ada", "a", "stolen"))
    until("the thief is shut out", lambda: not c.status("thief", "b", "stolen"))
    if not within(20, lambda: c.status("ada", "a", "stolen").get("state") == "cancelled"):
        return f"the job of a revoked certificate is still {c.status('ada', 'a', 'stolen').get('state')}"


main(case)
