"""The audit's jobs and their right answers, written from the documents alone."""

import hashlib
import random
import struct

FORMATS = {"f32": "f", "f64": "d", "i32": "i", "i64": "q", "u32": "I", "u64": "Q"}
RANKS, STEPS = 6, 60


def digest(data):
    return hashlib.sha256(data).hexdigest()


class Divisible:
    """A job whose kernel copies its chunk, so that the input holds every chunk's output."""

    def __init__(self, name):
        self.random = random.Random(name)
        self.shape = self.random.choice(["whole", "whole", "windows", "concat"])
        self.operator = self.random.choice(["sum", "sum", "sum", "min", "max"])
        self.type = self.random.choice(["f32", "f64", *FORMATS])
        self.format = FORMATS[self.type]
        self.chunks = self.random.randint(1, 70)
        self.width = self.random.randint(1, 400_000 if self.shape == "concat" else 600)
        self.cells = self.width * (9 if self.shape == "windows" else 1)
        self.outputs = [self.draw_output() for _ in range(self.chunks)]

    def draw_output(self):
        if self.shape == "concat":
            return self.random.randbytes(self.width)
        first = self.random.randint(0, self.cells - self.width)
        return {first + i: self.draw_cell() for i in range(self.width)}

    def draw_cell(self):
        if self.type[0] == "f":
            return self.narrow(self.random.uniform(-1, 1) * 10 ** self.random.randint(-6, 6))
        return self.narrow(self.random.getrandbits(64))

    def narrow(self, value):
        if self.type[0] == "f":
            return struct.unpack(self.format, struct.pack(self.format, value))[0]
        span = 2 ** int(self.type[1:])
        least = -span // 2 if self.type[0] == "i" else 0
        return (value - least) % span + least

    def pack(self, cells):
        return struct.pack(f"<{len(cells)}{self.format}", *cells)

    def encode(self, output):
        if self.shape == "concat":
            return output
        head = struct.pack("<QQ", min(output), len(output)) if self.shape == "windows" else b""
        return head + self.pack(output.values())

    def input(self):
        return b"".join(map(self.encode, self.outputs))

    def options(self):
        split = ["--split", f"bytes:{len(self.encode(self.outputs[0]))}"]
        if self.shape == "concat":
            return [*split, "--reduce", "concat"]
        windows = ["--windows"] if self.shape == "windows" else []
        reduce = f"{self.operator}:{self.type}"
        return [*split, "--reduce", reduce, "--cells", str(self.cells), *windows]

    def combine(self, left, right=()):
        operator = {"sum": sum, "min": min, "max": max}[self.operator]
        both = {i: self.narrow(operator([left[i], right[i]])) for i in right if i in left}
        return {**left, **dict(right), **both}

    def result(self):
        if self.shape == "concat":
            return self.input()
        level = self.outputs
        while len(level) > 1:
            level = [self.combine(*level[i : i + 2]) for i in range(0, len(level), 2)]
        return self.pack([level[0].get(i, 0) for i in range(self.cells)])


def mpi_values():
    """What every rank of mix.c holds after each step."""
    values = [1]
    for step in range(1, STEPS + 1):
        total = sum(values[-1] * (rank + 3) + step for rank in range(RANKS))
        values.append((total ^ (step % RANKS)) % 2**64)
    return values


def right_digest(name, kind):
    if kind == "mpi":
        return digest(f"{mpi_values()[-1]}\n".encode() * RANKS)
    return digest(Divisible(name).result())
