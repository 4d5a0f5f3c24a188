#!/usr/bin/env python3
"""One of a replica's two store hosts can make no more files, though its disk has bytes to spare. The other has room for everything.
Another replica is down, which leaves a majority. A large job must end.

CONTROL=1 stops that store host instead.
"""
from lib import *


def case():
    c = WithStores()
    c.user("ada", "a-g0")
    disk = c.data("a-s1")
    os.makedirs(disk)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500g,nr_inodes=100", "none", disk], check=True)
    c.add_store("a-s1")
    c.wait_for_nodes("ada", "a")
    subprocess.run(["touch", *(f"{disk}/other{number}" for number in range(100))], check=False, capture_output=True)
    c.kill("b-r0", *["a-s1"] * CONTROL)
    time.sleep(5)
    job = ["--tasks", 4, "--reduce", "concat", "--output", "out", "--", "head", "-c", 10000000, "/dev/urandom"]
    done = c.work("ada", "a", "run", *job, check=False, limit=70)
    if done.returncode:
        problems = [line for line in c.order("a-g0", "doctor", check=False).stdout.splitlines() if "s1" in line]
        return f"exit {done.returncode} after {done.stderr.splitlines()[-2:]}; `doctor` says of that host: {problems}"


main(case)
