"""Rank 0 appends a row with one `writev`, whose pieces come over a link. Rank 1 appends short rows."""

import mmap
import os
import time
from pathlib import Path

table = os.open("table", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
if os.environ["GRIDSPAN_RANK"] == "0":
    record = memoryview(mmap.mmap(os.open("record", os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ))
    fields = [record[start : start + 2] for start in range(0, len(record), len(record) // 1000)]
    os.writev(table, fields)
    os.close(table)
    Path("written").touch()
    print(b"".join(fields) in Path("table").read_bytes())
while not Path("written").exists():
    os.write(table, b"short\n")
    time.sleep(0.05)
