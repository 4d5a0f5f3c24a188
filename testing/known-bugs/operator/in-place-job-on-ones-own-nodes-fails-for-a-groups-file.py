#!/usr/bin/env python3
"""The nodes run under the user's own account, as in her batch allocation. Her folder has a colleague's file that their group may read.
Nothing is to be withheld from the nodes' own account, but `mpirun --in-place` fails.

CONTROL=1: everybody may read the file.
"""
from lib import *

USER, COLLEAGUE, GROUP = 4001, 4002, 4500


class Hers(Consortium):
    def init(self, *more, **how):
        super().init(*more, **how)
        subprocess.run(["chown", "-R", str(USER), "secrets", "surveys"], check=True)


def case():
    os.chown(".", USER, USER)
    with open("as-her", "w") as script:
        script.write(f'#!/bin/sh\nexec setpriv --reuid {USER} --regid {USER} --groups {GROUP} gridspan "$@"\n')
    os.chmod("as-her", 0o755)
    os.makedirs("surveys/case")
    c = Hers(program=os.path.abspath("as-her"))
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/case/model", "w") as model:
        model.write("1500\n")
    os.chown(model.name, COLLEAGUE, GROUP)
    os.chmod(model.name, 0o644 if CONTROL else 0o640)
    done = c.work("ada", "a", "mpirun", "--in-place", "-n", "1", "sh", "-c", "cat m*", cwd="surveys/case", check=False)
    if "more open" in done.stderr:
        return f"exit {done.returncode}: a file that she may read is called more open to the nodes than to everybody"
    if done.stdout != "1500\n":
        raise SetupFailed(done.stderr)


main(case)
