#!/usr/bin/env python3
"""A store host has joined with ports of its own, and gets a new key with `join --again`, which promises to keep its settings.

CONTROL=1 gives --ports again.
"""
from lib import *


def case():
    c = Consortium()
    ports = ["--ports", "31000-31009"]
    for more in [ports, ["--again", *(ports if CONTROL else [])]]:
        invitation = c.order("a-g0", "invite", "a/store/s0").stdout
        c.gs("join", "--home", c.home("a-s0"), *more, "-", input=invitation)
    with open(c.home("a-s0") + "/gridspan.toml") as file:
        [line] = [line.strip() for line in file if line.startswith("ports")]
    return None if ports[1] in line else f"its settings now say {line}"


main(case)
