#!/usr/bin/env python3
"""A gateway's cache disk turns read-only, as after an error, and its operator names another. Every byte of a stage can still be
read in the first folder. A job reads it, or somebody is told which folder is at fault.

CONTROL=1 leaves the first disk writable.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    os.mkdir("device")
    os.mkdir("failing-disk")
    subprocess.run(["mount", "--bind", "device", "failing-disk"], check=True)
    c.down("b-g0")
    c.up("b-g0", "--cache", f"{c.folder}/failing-disk/cache")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))
    c.work("ada", "a", "stage", "--name", "s", "-i", "surveys/shots", "--split", "bytes:20000", "--sites", "b", "--copies", 1)

    c.down("b-g0")
    if not CONTROL:
        subprocess.run(["mount", "-o", "remount,bind,ro", "failing-disk"], check=True)
    c.up("b-g0", "--cache", f"{c.folder}/new")
    done = c.work("ada", "a", "run", "-i", "stage:s", "--reduce", "concat", "-o", "out", "--", "cat", check=False, limit=45)
    if done.returncode == 0:
        assert digest("out") == digest("surveys/shots")
        return None
    doctor = c.order("b-g0", "doctor", check=False).stdout
    if "failing-disk" not in done.stderr + doctor + c.work("ada", "a", "status", "stage:s").stdout:
        return f"the job waits after 45 s, and doctor says only: {doctor.splitlines()[0]}"


main(case)
