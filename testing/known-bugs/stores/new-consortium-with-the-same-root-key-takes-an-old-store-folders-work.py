#!/usr/bin/env python3
"""A trial consortium is given up with a cancelled job, and a new one is founded with the same root key and empty folders. While its first
job runs, the store hosts are added again, with new homes and the disks that they had. The result must be right, or those disks be refused.
CONTROL=1: the store hosts' disks are emptied."""
from lib import *

KERNEL = """import os, struct, sys, time
i, value, n = sys.stdin.buffer.read()[0], int(sys.argv[1]), 1 << 17
time.sleep(float(sys.argv[2 if i < 4 else 3]))
sys.stdout.buffer.write(struct.pack('QQ', i * n, n) + struct.pack('q', value) * n)"""
STORES = ["a-s0", "b-s0", "c-s0"]


def submit(c, job, *arguments):
    c.ada("submit", "--id", job, "-i", os.path.abspath("surveys/in"), "--split", "bytes:1", "--reduce", "sum:i64", "--cells", 8 << 17, "--windows",
          "--", "python3", "-c", KERNEL, *arguments)


def case():
    c = WithStores(stores=STORES, cores=4)
    open("surveys/in", "wb").write(bytes(range(8)))
    submit(c, "trial", 111, 0, 1000)
    until("half is computed", lambda: c.status("ada", "a", "trial")["computed"] >= 4)
    c.ada("cancel", "trial")
    until("its work is kept", lambda: sum(bool(glob.glob(f"{c.data(host)}/partials/*/*")) for host in STORES) >= 2)
    c.each(c.hosts() + STORES, c.down)
    for host in c.replicas:
        subprocess.run(["umount", c.data(host)], check=True)
    for folder in [*c.hosts(), *map(c.home, STORES), "laptop", "secrets", "users"]:
        shutil.rmtree(folder)
    for host in STORES if CONTROL else []:
        shutil.rmtree(c.data(host), ignore_errors=True)

    c = WithStores(cores=4)
    submit(c, "night", 222, 25, 25)
    for host in STORES:
        try:
            c.add_store(host)
        except SetupFailed as refusal:
            say(refusal)
    if c.status("ada", "a", "night")["computed"] == 8:
        raise SetupFailed("the store hosts came too late")
    c.ada("wait", "night", limit=150)
    c.ada("fetch", "night", "-o", "out")
    cells = memoryview(open("out", "rb").read()).cast("q")
    if set(cells) != {222}:
        return f"wait and fetch exit 0. Every chunk wrote 222, and their cells hold {list(cells[::1 << 17])}"


main(case)
