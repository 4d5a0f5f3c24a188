#!/usr/bin/env python3
"""A node's disk is full for under a millisecond, just as a rank sorts the user's table into $TMPDIR and does not check the write.
The node looks every 10 ms. If it does see it, the job restarts and the same happens again.

CONTROL=1: the disk has room."""
from lib import CONTROL, SmallDisk, main, read, require, write

SORT = """
import contextlib, os, shutil, sys
scratch = os.environ["TMPDIR"]
def fill(name, spare):
    disk = os.statvfs(scratch)
    with open(f"{scratch}/{name}", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, disk.f_bavail * disk.f_frsize - spare)
rows = "".join(sorted(open("table"))).encode()
table = os.open(f"{scratch}/sorted", os.O_WRONLY | os.O_CREAT, 0o644)
fill("most", 1200 << 10)
fill("rest", int(sys.argv[1]))
with contextlib.suppress(OSError):
    os.write(table, rows)
os.remove(f"{scratch}/rest")
os.remove(f"{scratch}/most")
shutil.move(f"{scratch}/sorted", "table")
"""


def case() -> str | None:
    disk = SmallDisk()
    table = write(disk.folder + "/table", "2\n1\n")
    write(disk.folder + "/sort.py", SORT)
    disk.start(f"/usr/bin/python3 sort.py {1100 << 10 if CONTROL else 0}")
    require(disk.job.wait(400) == 0, "the job failed")
    return None if read(table) == b"1\n2\n" else f"exit 0, and the table has {read(table)!r}"


main(case)
