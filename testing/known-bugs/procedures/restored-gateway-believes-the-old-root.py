#!/usr/bin/env python3
"""After the root key is replaced, a gateway is restored from an earlier backup while the other gateways are down.
It lets in a user whom the old key invites. CONTROL=1 restores nothing."""
import re
import shutil

from lib import CONTROL, Consortium, main


def case():
    c = Consortium()
    c.down("a-g0")
    shutil.copytree(c.home("a-g0"), "backup")
    c.up("a-g0")
    invitation = c.order("b-g0", "invite", "a/user/eve", root=True).stdout
    shutil.rmtree(c.root)
    fingerprint = re.search(r"--new-root (\w+)", c.init("--new-root", host="a-g0").stdout)[1]
    for gateway in c.gateways:
        c.up(gateway, "--new-root", fingerprint, secret=True)
        c.all_vote()
    c.each(c.hosts(), c.down)
    if not CONTROL:
        shutil.rmtree(c.home("a-g0"))
        shutil.copytree("backup", c.home("a-g0"))
    c.up("a-g0")
    if c.gs("join", "--home", "users/eve", "-", input=invitation, check=False).returncode == 0:
        return "a restored gateway has let in a user on the word of a root key that was replaced"


main(case)
