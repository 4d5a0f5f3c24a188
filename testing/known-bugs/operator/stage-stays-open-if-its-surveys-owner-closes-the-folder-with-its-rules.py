#!/usr/bin/env python3
"""The daemons run under an ordinary account. A survey's owner shuts everybody out twice over: by the folder's mode, and by
`users = []` in it. Rules that cannot be read allow nothing, so its stage is refused, as the survey itself is.

CONTROL=1 closes only the file of rules to the daemons.
"""
from lib import *


class Ordinary(Consortium):
    def init(self, *more, **how):
        super().init(*more, **how)
        subprocess.run(["chown", "-R", "4242", "secrets"], check=True)


def case():
    os.chmod(".", 0o777)
    with open("ordinary", "w") as wrapper:
        wrapper.write('#!/bin/sh\nexec setpriv --reuid 4242 --regid 4242 --clear-groups gridspan "$@"\n')
    os.chmod("ordinary", 0o755)
    c = Ordinary(program=os.path.abspath("ordinary"))
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")

    def read(*what):
        return c.work("ada", "a", "run", "-i", *what, "--reduce", "concat", "-o", "out", "--", "cat", check=False).returncode

    os.mkdir("surveys/line")
    with open("surveys/line/shots", "w") as survey:
        survey.write("shot\n")
    c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/line/shots", "--split", "file")
    assert read("stage:s") == 0
    if not CONTROL:
        os.chmod("surveys/line", 0o700)
    with open("surveys/line/gridspan-export.toml", "w") as rules:
        os.fchmod(rules.fileno(), 0o600)
        rules.write("users = []\n")
    assert read("surveys/line/shots", "--split", "file") != 0
    if not within(30, lambda: read("stage:s") != 0, pause=3):
        return "the survey is refused, and its stage is still read after 30 s"


main(case)
