#!/usr/bin/env python3
"""A gateway is given a cache folder that it cannot make, here on a read-only disk. `up` refuses it, or `doctor` or the stage that
fails there names it.

CONTROL=1 has the disk writable.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    os.mkdir("closed-disk")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m" if CONTROL else "ro", "none", "closed-disk"], check=True)
    c.down("b-g0")
    started = c.up("b-g0", "--cache", f"{c.folder}/closed-disk/cache", check=False)
    if started.returncode:
        return None
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "w") as survey:
        survey.write("shot\n")
    staged = c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/shots", "--split", "file", "--sites", "b,c", check=False)
    doctor = c.order("b-g0", "doctor", check=False)
    if staged.returncode and "closed-disk" not in started.stderr + staged.stderr + doctor.stdout:
        return f"up exits 0 and doctor {doctor.returncode}, and the stage says: {staged.stderr.strip().splitlines()[-1]}"


main(case)
