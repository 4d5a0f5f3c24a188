#!/usr/bin/env python3
"""A gateway has a stage in a cache folder that its settings no longer name. Two replicas are lost, and the consortium is
refounded as faults.md says: the gateways' data folders are emptied but for `accounts` and `cache`. The stage is kept.

CONTROL=1 spares the hidden files too.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")

    def name_cache(folder):
        c.down("b-g0")
        c.up("b-g0", "--cache", f"{c.folder}/{folder}")
        c.wait_for_nodes("ada", "a")

    def read():
        return c.work("ada", "a", "run", "-i", "stage:s", "--reduce", "concat", "-o", "out", "--", "cat", check=False)

    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))
    name_cache("first")
    c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/shots", "--split", "bytes:20000", "--sites", "b", "--copies", 1)
    name_cache("larger")
    assert read().returncode == 0
    c.all_vote()

    c.each(c.hosts(), c.down)
    for host in ["b-r0", "c-r0"]:
        shutil.rmtree(c.data(host))
    for host in [*c.gateways, *c.nodes]:
        for name in set(os.listdir(c.data(host))) - {"accounts", "cache"}:
            if not (CONTROL and name.startswith(".")):
                subprocess.run(["rm", "-r", f"{c.data(host)}/{name}"], check=True)
    c.gs("replica", "--home", c.home("a-r0"), "--data", c.data("a-r0"), "--refound")
    c.each(c.hosts(), c.up)
    c.all_vote()
    c.wait_for_nodes("ada", "a")
    if (done := read()).returncode:
        return f"exit {done.returncode}: {done.stderr.strip().splitlines()[-1]}"


main(case)
