"""crashes.py WAY SEED FOLDER: a solver that trusts its restart files, and keeps rows in three buffers.

Under Gridspan its first start is killed after one operation of a step, its second after two, and so on.
"""

import ctypes
import glob
import os
import random
import signal
import sys
import time
from collections.abc import Iterator
from pathlib import Path

KILLS = 7
STEPS = 3 * KILLS + 3
way = sys.argv[1].split("-")[0]
chance = random.Random(sys.argv[1] + sys.argv[2])
os.makedirs(sys.argv[3], exist_ok=True)
os.chdir(sys.argv[3])


def put(path: str, step: int, records: int = 2, flags: int = os.O_TRUNC, place: int = 0) -> Iterator[None]:
    file = os.open(path, os.O_WRONLY | os.O_CREAT | flags, 0o644)
    yield
    os.pwrite(file, b"%3d\n" % step * records, 4 * place)
    yield
    yield os.close(file)


def save(step: int) -> Iterator[None]:
    """The state is two records, each of which holds the step."""
    if way == "backup" and step > 1:
        yield os.rename("state", "state.old")
    if way in ("emptied", "backup", "overwritten"):
        yield from put("state", step, flags=0 if way == "overwritten" else os.O_TRUNC)
    elif way in ("draft", "numbered_draft"):
        name = "state" if way == "draft" else f"state.{step}"
        yield from put(f"{name}.tmp", step)
        yield os.rename(f"{name}.tmp", name)
    elif way == "twice":
        yield from put("state", step, 1, 0, 0)
        yield from put("state", step, 1, 0, 1)
    elif way == "numbered":
        yield from put(f"state.{step}", step)
        if step > 1:
            yield os.remove(f"state.{step - 1}")
    else:
        for name in ("state.field", "state") if way == "parts" else (f"state.{step}.a", f"state.{step}.b"):
            yield from put(name, step, 1)


def load() -> int:
    names = [name for name in glob.glob("state*") if not name.endswith((".tmp", ".old"))]
    if way.startswith("numbered") and names:
        latest = max(int(name.split(".")[1]) for name in names)
        names = [name for name in names if int(name.split(".")[1]) == latest]
    first, second = [int(record) for name in names for record in Path(name).read_text().split()] if names else (0, 0)
    assert first == second, "the restart files are of two steps"
    return first


libc = ctypes.CDLL(None)
libc.fopen.restype = ctypes.c_void_p
stream = ctypes.c_void_p(libc.fopen(b"stdio", b"a"))
table = open("python", "a")  # noqa: SIM115
writers = [table.write, lambda row: libc.fputs(row.encode(), stream), sys.stdout.write]
chance.shuffle(writers)
# A writer that skips most steps has nothing to double at most checkpoints.
periods = [1, chance.choice([2, 3]), STEPS // 2]
start = int(os.environ.get("GRIDSPAN_RESTARTS", KILLS))
done = load()
for step in range(done + 1, STEPS + 1):
    for write, period in zip(writers, periods):
        if step % period == 0:
            write(f"{step:3}\n")
    is_last = start < KILLS and step == done + 3
    for operation, _ in enumerate(save(step)):
        if is_last and operation == start:
            break
    if is_last:
        # Most often the latest checkpoint is saved meanwhile. An earlier one must do as well.
        time.sleep(1)
        os.kill(os.getpid(), signal.SIGKILL)
table.close()
