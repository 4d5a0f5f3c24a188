#!/usr/bin/env python3
"""A survey is staged, and its folder is removed as soon as that has returned. Its export then allows one more site. The
stage obeys `sites`, so a job may run there.

CONTROL=1 lets a job read the stage before the folder is removed.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")

    def allow(*sites):
        with open("surveys/gridspan-export.toml", "w") as rules:
            rules.write(f"sites = {list(sites)}\n")

    def read(site):
        return c.work("ada", "a", "run", "--sites", site, "-i", "stage:s", "--reduce", "concat", "-o", "out", "--", "cat", check=False)

    allow("a", "b")
    os.mkdir("surveys/line")
    with open("surveys/line/shots", "w") as survey:
        survey.write("shot\n")
    c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/line/shots", "--split", "file")
    if CONTROL:
        assert read("a").returncode == 0
    shutil.rmtree("surveys/line")
    allow("a", "b", "c")
    if not within(30, lambda: read("c").returncode == 0, pause=2):
        return f"after 30 s: {read('c').stderr.strip()}"


main(case)
