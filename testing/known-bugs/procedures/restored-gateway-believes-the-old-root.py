#!/usr/bin/env python3
"""After the root key is replaced, a gateway is restored from an earlier backup while the other gateways are down.
It takes a charter that the old key signs, and so lists a new gateway. CONTROL=1 restores nothing."""
import re
import shutil

from lib import CONTROL, Consortium, main


def case():
    c = Consortium()
    c.down("a-g0")
    shutil.copytree(c.home("a-g0"), "backup")
    c.up("a-g0")
    shutil.move(c.root, "old-root")
    fingerprint = re.search(r"--new-root (\w+)", c.init("--new-root", host="a-g0").stdout)[1]
    for gateway in c.gateways:
        c.up(gateway, "--new-root", fingerprint, secret=True)
        c.all_vote()
    c.each(c.hosts(), c.down)
    if not CONTROL:
        shutil.rmtree(c.home("a-g0"))
        shutil.copytree("backup", c.home("a-g0"))
    c.up("a-g0")
    invitation = c.gs("invite", "a/gateway/late=127.0.1.99:23599", "--root", "old-root", "--home", "backup").stdout
    c.gs("join", "--home", "late", "-", input=invitation, check=False)
    if "127.0.1.99" in open(c.home("a-g0") + "/membership.toml").read():
        return "a restored gateway has listed a new one on the word of a root key that was replaced"


main(case)
