"""Rank 0 appends a long record in one write, while it takes locks and rank 1 appends short ones."""

import fcntl
import mmap
import os
import threading
import time
from pathlib import Path


def take_locks() -> None:
    with open("lock", "a") as lock:
        while not Path("done").exists():
            fcntl.flock(lock, fcntl.LOCK_EX)
            fcntl.flock(lock, fcntl.LOCK_UN)
            time.sleep(0.05)


archive = os.open("archive", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
if os.environ["GRIDSPAN_RANK"] == "0":
    record = mmap.mmap(os.open("record", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
    threading.Thread(target=take_locks).start()
    os.write(archive, record)
    os.close(archive)
    Path("done").touch()
    print(record[:] in Path("archive").read_bytes())
while not Path("done").exists():
    os.write(archive, b"short")
    time.sleep(0.05)
