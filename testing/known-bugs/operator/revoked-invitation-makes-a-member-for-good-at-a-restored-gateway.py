#!/usr/bin/env python3
"""A gateway that has missed a revocation honours the revoked invitation, and that member stays after it has heard.

An invitation has gone astray, and is revoked. The site's gateway is then restored from a backup while the other sites
are out of reach, and the invitation is used. Once the gateway has heard of the revocation again, the user must be shut out.
CONTROL=1: the invitation is used before the backup.
"""

import shutil

from lib import CONTROL, Consortium, main, until, within


def case():
    consortium = Consortium()
    consortium.user("ada", "a-g0")
    consortium.user("bob", "a-g0")
    invitation = consortium.order("a-g0", "invite", "a/user/eve").stdout

    def join():
        return consortium.gs("join", "--home", "users/eve", "-", input=invitation, check=CONTROL).returncode == 0

    def is_served(name, site):
        return consortium.work(name, site, "status", check=False).returncode == 0

    if CONTROL:
        join()
    shutil.copytree(consortium.home("a-g0"), "backup")
    for name in ["eve", "bob"]:
        consortium.order("a-g0", "revoke", f"a/user/{name}")
    until("the other sites have heard", lambda: not is_served("bob", "b") and not is_served("bob", "c"))
    consortium.each(consortium.gateways, consortium.down)
    shutil.rmtree(consortium.home("a-g0"))
    shutil.copytree("backup", consortium.home("a-g0"))
    consortium.up("a-g0")
    if not CONTROL and not join():
        return None
    consortium.each(consortium.gateways, consortium.up)
    until("the restored gateway has heard", lambda: is_served("ada", "a") and not is_served("bob", "a"))
    if within(15, lambda: is_served("ada", "b") and not is_served("eve", "b") and is_served("ada", "b")):
        return None
    with open("surveys/shots", "w") as survey:
        survey.write("the survey")
    job = ["--input", "surveys/shots", "--split", "bytes:100", "--reduce", "concat", "--output", "copy", "--", "cat"]
    consortium.work("eve", "b", "run", *job)
    return "15 s after all gateways have heard of its revocation, the invitation's holder runs a job at another site"


main(case)
