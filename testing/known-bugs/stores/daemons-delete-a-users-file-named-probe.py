#!/usr/bin/env python3
"""No fault. A store host's data folder holds other things too, as the top of a disk may. One is a user's file `probe`.
The daemon must leave it alone, or refuse to start. CONTROL=1: the file is named `probes`."""
from lib import *


def case():
    c = WithStores()
    path = "disk/probes" if CONTROL else "disk/probe"
    os.mkdir("disk")
    open(path, "wb").write(os.urandom(4096))
    c.gs("join", "--home", c.home("a-s0"), "-", input=c.order("a-g0", "invite", "a/store/s0").stdout)
    store = subprocess.Popen(["gridspan", "store", "--home", c.home("a-s0"), "--data", "disk"], stdout=open("said", "w"), stderr=subprocess.STDOUT)
    until("the store host joins or refuses", lambda: store.poll() is not None or "a store host has joined" in c.log("a-r0"))
    if within(5, lambda: not os.path.exists(path)):
        return f"`gridspan store --data disk` started without a word, and deleted {path}"
    if store.poll() is not None and "did not put there" not in open("said").read():
        raise SetupFailed(open("said").read())


main(case)
