"""generated.py SEED: random programs of descriptors, locks, mappings and appends that have no race.

In each turn one rank takes a lock, works on files that all keep open, and notes every answer. Meanwhile
another takes a lock that guards nothing.
"""

import fcntl
import mmap
import os
import random
import struct
import sys
import zlib

from mpi4py import MPI

PROGRAMS = 6
TURNS = 60
FLAGS = {
    "read": os.O_RDONLY,
    "write": os.O_WRONLY,
    "both": os.O_RDWR,
    "append": os.O_WRONLY | os.O_APPEND,
    "synced": os.O_RDWR | os.O_DSYNC,
}
world = MPI.COMM_WORLD


class File:
    """One rank's descriptors of a file, and its mapping."""

    def __init__(self, name: str) -> None:
        self.name = name
        self.descriptors = {way: os.open(name, flags | os.O_CREAT, 0o644) for way, flags in FLAGS.items()}
        self.cells: mmap.mmap | None = None

    def mapped(self, end: int) -> mmap.mmap:
        if self.cells is None or len(self.cells) < end:
            self.cells = mmap.mmap(self.descriptors["both"], end)
        return self.cells

    def close(self) -> None:
        self.cells = None
        for descriptor in self.descriptors.values():
            os.close(descriptor)

    def perform(self, act: str, way: str, start: int, data: bytes) -> object:
        end = start + len(data)
        if way == "mapping":
            cells = self.mapped(end)
            return zlib.crc32(cells[start:end]) if act == "read" else cells.__setitem__(slice(start, end), data)
        descriptor = self.descriptors[way]
        match act:
            case "read":
                found = os.pread(descriptor, len(data), start)
                return len(found), zlib.crc32(found)
            case "write":
                return os.pwrite(descriptor, data, start)
            case "append":
                return os.write(descriptor, data), os.lseek(descriptor, 0, os.SEEK_CUR)
            case "cut":
                os.ftruncate(descriptor, start)
            case "sync":
                os.fsync(descriptor)
            case "reopen":
                os.close(descriptor)
                self.descriptors[way] = os.open(self.name, FLAGS[way])
            case "length":
                return os.fstat(descriptor).st_size
        return None


def take(kind: str) -> int:
    guard = os.open(".", os.O_RDONLY) if kind == "folder" else os.open(kind, os.O_RDWR | os.O_CREAT, 0o644)
    if kind == "process":
        fcntl.lockf(guard, fcntl.LOCK_EX)
    elif kind == "description":
        fcntl.fcntl(guard, fcntl.F_OFD_SETLKW, struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0))
    else:
        fcntl.flock(guard, fcntl.LOCK_EX)
    return guard


def run(program: str) -> list[str]:
    """All ranks draw the same numbers, and so know each file's length without asking."""
    chance = random.Random(program)
    files = [File(f"{program}.{number}") for number in range(2)]
    lengths = dict.fromkeys(files, 0)
    ways = {
        "read": ["read", "both", "synced", "mapping"],
        "write": ["write", "both", "synced", "mapping"],
        "append": ["append"],
        "cut": ["write", "both", "append", "synced"],
    }
    answers = []
    for turn in range(TURNS):
        holder, bystander = chance.sample(range(world.size), 2)
        kind = chance.choice(["folder", "process", "description", "file"])
        world.Barrier()
        if world.rank == bystander:
            os.close(take("idle"))
        if world.rank == holder:
            guard = take(kind)
        for _ in range(chance.randint(1, 6)):
            file = chance.choice(files)
            act = chance.choice(["read"] * 5 + ["write"] * 4 + ["append"] * 2 + ["cut", "sync", "reopen", "length"])
            way = chance.choice(ways.get(act, list(FLAGS)))
            start = chance.choice([0, max(lengths[file] - 1, 0), chance.randint(0, lengths[file] + 5000)])
            # With few values, a store often puts back the bytes that a stale page has.
            data = bytes([chance.randrange(3)]) * chance.choice([1, 100, 4096, 10000])
            if way == "mapping":
                data = data[: max(lengths[file] - start, 0)]
            if not data:
                continue
            if world.rank == holder:
                answer = file.perform(act, way, start, data)
                answers.append(f"{turn} {file.name} {act} {way} {start}+{len(data)}: {answer}\n")
            grown = {"write": max(lengths[file], start + len(data)), "append": lengths[file] + len(data), "cut": start}
            lengths[file] = grown.get(act, lengths[file])
        if world.rank == holder:
            os.close(guard)
    world.Barrier()
    for file in files:
        file.close()
    return answers


for number in range(PROGRAMS):
    found = run(f"{sys.argv[1]}-{number}")
    with open(f"answers.{number}.{world.rank}", "w") as log:
        log.writelines(found)
