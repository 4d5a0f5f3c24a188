#!/usr/bin/env python3
"""A user is let in on the root key's word, and her site later leaves. `init --new-root --abandon-members` names her as shut out,
so she must be refused once all sites have changed.

CONTROL=1 dismisses no site.
"""
import re

from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 1), "c": (1, 1, 1), "d": (1, 0, 0)})
    invitation = c.order("a-g0", "invite", "d/user/eve", root=True).stdout
    c.gs("join", "--home", f"{c.folder}/users/eve", "-", input=invitation)
    until("a has heard of her", lambda: "d/user/eve" in c.order("a-g0", "doctor", check=False).stdout)
    if not CONTROL:
        c.order("d-g0", "drain", "d")
        c.order("a-g0", "dismiss", "d", root=True)
        c.down("d-g0")
        del c.gateways["d-g0"]
    c.root += "-new"
    said = c.init("--new-root", "--abandon-members", host="a-g0").stdout
    assert "d/user/eve" in said, said
    fingerprint = re.search(r"--new-root ([\w:-]+)", said)[1]
    for gateway in c.gateways:
        c.up(gateway, "--new-root", fingerprint, secret=True)
    c.all_vote()
    done = c.work("eve", "a", "run", "--tasks", 1, "--reduce", "concat", "--output", "out", "--", "echo", check=False, limit=30)
    if done.returncode == 0:
        return "the user whom `init` has named as abandoned runs a job under the new root"
    assert "revoked" in done.stderr, done.stderr


main(case)
