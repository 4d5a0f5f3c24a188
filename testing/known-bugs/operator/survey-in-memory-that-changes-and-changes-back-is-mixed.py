#!/usr/bin/env python3
"""A survey lies in memory, and a program switches its first and its last byte to and fro through a mapping.
The last is never 1 while the first is 0. A job's result is that of one state of the survey, or the job fails.

CONTROL=1 counts upwards instead, so that no state comes twice.
"""
import mmap, threading
from lib import *

BYTES = 4 << 20


def switch(survey):
    step = 0
    while True:
        step += 1
        value = struct.pack("q", step if CONTROL else step % 2)
        for start in [0, BYTES - 8] if CONTROL or step % 2 else [BYTES - 8, 0]:
            survey[start:start + 8] = value
        time.sleep(0.001)


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    c.small_disk("surveys/live", "16m")
    with open("surveys/live/field", "w+b") as file:
        file.truncate(BYTES)
        threading.Thread(target=switch, args=[mmap.mmap(file.fileno(), BYTES)], daemon=True).start()
    jobs, end = 0, time.time() + (30 if CONTROL else 100)
    while time.time() < end:
        jobs += 1
        done = c.work("ada", "a", "run", "-i", "surveys/live/field", "--split", f"bytes:{BYTES // 4}", "--reduce", "concat", "-o", "out", "--", "cat", check=False)
        if done.returncode == 0:
            with open("out", "rb") as out:
                first, last = struct.unpack(f"q{BYTES - 16}xq", out.read())
            if first < last:
                return f"job {jobs} exits 0 with {first} first and {last} last, which the survey never had"


main(case)
