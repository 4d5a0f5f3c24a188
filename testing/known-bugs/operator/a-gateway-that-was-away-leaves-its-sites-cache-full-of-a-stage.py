#!/usr/bin/env python3
"""Site b has two gateways, with a cache of 20 MiB each, and holds a stage of 24 MiB. Each is down for 40 s in turn, as for a reboot.
Then a small --intermediate job runs at b.

CONTROL=1 leaves the gateways up.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (2, 1, 1), "c": (2, 1, 1)}, settings="cache = [{ quota_mib = 20 }]")
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/survey", "wb") as file:
        file.write(os.urandom(24 << 20))
    c.work("ada", "a", "stage", "--name", "survey", "--input", "surveys/survey", "--split", "bytes:262144", "--sites", "b,c")
    for host in [] if CONTROL else ["b-g0", "b-g1"]:
        c.down(host)
        time.sleep(40)
        c.up(host)
    time.sleep(25)
    c.work("ada", "a", "cache")
    ran = c.work("ada", "a", "run", "--tasks", "4", "--sites", "b", "--reduce", "concat", "--intermediate", "--", "head", "-c", "1M", "/dev/urandom", check=False)
    if ran.returncode == 1 and "no room" in ran.stderr:
        return f"b has 40 MiB of cache and holds a stage of 24 MiB, but cannot keep 4 MiB more: {ran.stderr.strip().splitlines()[-1]}"
    if ran.returncode:
        raise SetupFailed(ran.stderr)


main(case)
