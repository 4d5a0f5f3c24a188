"""The audit's jobs and their right answers, written from the documents alone."""

import hashlib
import os
import random
import shutil
import struct
import subprocess
import tempfile
from pathlib import Path

FORMATS = {"f32": "f", "f64": "d", "i32": "i", "i64": "q", "u32": "I", "u64": "Q"}
RANKS, STEPS, TURNS = 6, 30, 12
# A folder that no site exports.
PRIVATE = os.environ.get("records", "/tmp/gridspan-audit") + "/private"
# In a record, in place of an exit code: the job waits, and says that its input is out of reach.
MISSES_INPUT = "no input"


def digest(data):
    return hashlib.sha256(data).hexdigest()


class Job:
    """Everything about a job is drawn from its name, which begins with its input's site."""

    kernel = ["sh", "-c", "sleep 0.1; exec cat"]

    def __init__(self, name):
        self.name, self.random = name, random.Random(name)

    def files(self):
        return {self.name: self.input()}

    def inputs(self):
        return ["--input", self.name]


class Divisible(Job):
    """A job whose kernel copies its chunk, so that the input holds every chunk's output."""

    def __init__(self, name):
        super().__init__(name)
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


class Alive(Divisible):
    """The same with copy.c, which stays alive and is sent to the nodes."""

    kernel = [shutil.which("audit-copy")]

    def options(self):
        return [*super().options(), "--long-lived"]


class Doomed(Divisible):
    kernel = ["sh", "-c", "[ $GRIDSPAN_CHUNK != 0 ] && exec cat"]


class Skipping(Divisible):
    """One chunk fails everywhere, and is left out."""

    def __init__(self, name):
        super().__init__(name)
        self.outputs.append(self.draw_output())
        self.bad = self.random.randrange(len(self.outputs))
        self.kernel = ["sh", "-c", f"sleep 0.1; [ $GRIDSPAN_CHUNK != {self.bad} ] && exec cat"]

    def options(self):
        return [*super().options(), "--skip-failed", "3"]

    def result(self):
        self.outputs[self.bad] = b"" if self.shape == "concat" else {}
        return super().result()


class Equipped(Divisible):
    """Its kernel comes with its software."""

    def files(self):
        return {**super().files(), f"{PRIVATE}/{self.name}/copy": b"sleep 0.1; exec cat"}

    def options(self):
        return [*super().options(), "--software", f"{PRIVATE}/{self.name}"]

    kernel = ["sh", "{software}/copy"]


class Missing(Divisible):
    def files(self):
        return {}


class Broadcast(Job):
    """Each chunk's output is its 8 bytes and then the whole model."""

    kernel = ["cat", "-", "{model}"]
    model_bytes, chunk_counts = (1, 1_500_000), (1, 6)

    def __init__(self, name):
        super().__init__(name)
        self.model = self.random.randbytes(self.random.randint(*self.model_bytes))
        count = self.random.randint(*self.chunk_counts)
        self.chunks = [self.random.randbytes(8) for _ in range(count)]
        # A model outside the exports goes by way of the replicas.
        self.path = self.random.choice(["", f"{PRIVATE}/"]) + f"{name}.model"

    def files(self):
        return {self.name: b"".join(self.chunks), self.path: self.model}

    def options(self):
        return ["--split=bytes:8", f"--broadcast=model={self.path}", "--reduce", *self.reduce()]

    def reduce(self):
        return ["concat"]

    def result(self):
        return b"".join(chunk + self.model for chunk in self.chunks)


class Large(Broadcast):
    model_bytes, chunk_counts = (8_000_000, 12_000_000), (12, 20)


class Dense(Large):
    """Every chunk adds the whole model to the result. Its cells are too small to overflow."""

    kernel = ["cat", "{model}"]
    model_bytes, chunk_counts = (40_000_000, 40_000_000), (5, 12)

    def __init__(self, name):
        super().__init__(name)
        self.model = bytearray(self.model)
        self.model[3::4] = bytes(len(self.model) // 4)

    def reduce(self):
        return ["sum:u32", "--cells", str(len(self.model) // 4)]

    def result(self):
        total = int.from_bytes(self.model, "little") * len(self.chunks)
        return total.to_bytes(len(self.model), "little")


class Seismic(Job):
    """A SEG-Y file in either byte order. Each chunk must come with the file's headers in front."""

    def __init__(self, name):
        super().__init__(name)
        self.order, self.samples = self.random.choice("<>"), self.random.randint(1, 900)
        # Interval, samples and IEEE floats; the mark of the byte order; revision 2, even traces.
        binary = struct.pack(f"{self.order}16xH2xH2xH70xI", 4000, self.samples, 5, 0x01020304)
        binary = binary.ljust(300, b"\0") + struct.pack(f"{self.order}BBH", 2, 0, 1)
        self.headers = b"C".ljust(3200) + binary.ljust(400, b"\0")
        shots = range(self.random.randint(1, 40))
        self.gathers = [self.draw_gather(shot % 3) for shot in shots]
        self.by_count = self.random.choice([None, None, self.random.randint(5, 30)])

    def draw_gather(self, record):
        header = struct.pack(f"{self.order}8xi102xHH122x", record, self.samples, 4000)
        traces = range(self.random.randint(1, 12))
        return [header + self.random.randbytes(4 * self.samples) for _ in traces]

    def input(self):
        return self.headers + b"".join(sum(self.gathers, []))

    def options(self):
        split = f"traces:{self.by_count}" if self.by_count else "segy:fldr:unsorted"
        return ["--split", split, "--reduce", "concat"]

    def result(self):
        chunks, traces, count = self.gathers, sum(self.gathers, []), self.by_count
        if count:
            chunks = [traces[i : i + count] for i in range(0, len(traces), count)]
        return b"".join(self.headers + b"".join(chunk) for chunk in chunks)


class Unix(Seismic):
    """The same traces as an SU file, which has no headers of its own."""

    def __init__(self, name):
        super().__init__(name)
        self.order, self.headers = "<", b""
        self.gathers = [self.draw_gather(shot % 3) for shot in range(len(self.gathers))]

    def files(self):
        return {f"{self.name}.su": self.input()}

    def inputs(self):
        return ["--input", *self.files()]

    def options(self):
        return [option.replace("segy:", "su:") for option in super().options()]


class Stack(Divisible):
    """Each chunk is an SU or SEG-Y image. The samples are combined, under the first one's headers."""

    def __init__(self, name):
        super().__init__(name)
        self.shape, self.type, self.format = "whole", "f32", "f"
        self.layout = self.random.choice(["su", "segy"])
        seismic = Seismic(name)
        self.order, self.headers = seismic.order, seismic.headers
        if self.layout == "su":
            self.order, self.headers = "<", b""
        self.samples, self.traces = seismic.samples, self.random.randint(1, 4)
        self.cells = self.width = self.samples * self.traces
        self.outputs = [self.draw_output() for _ in range(self.chunks)]

    def image(self, cells, record=1):
        header = struct.pack(f"{self.order}8xi102xHH122x", record, self.samples, 4000)
        traces = (cells[i : i + self.samples] for i in range(0, self.cells, self.samples))
        pack = struct.Struct(f"{self.order}{self.samples}f").pack
        return self.headers + b"".join(header + pack(*trace) for trace in traces)

    def pack(self, cells):
        return self.image(list(cells))

    def input(self):
        return b"".join(self.image([*cells.values()], i + 1) for i, cells in enumerate(self.outputs))

    def options(self):
        return [*super().options()[:2], "--reduce", f"{self.operator}:{self.layout}"]


class Scattered(Job):
    """Reads part-0 and part-1, which lie on one host each and hold `seq 1000` and `seq 2000`."""

    def files(self):
        return {}

    def inputs(self):
        site = self.name.split("-")[0]
        paths = self.random.choice([["part-*"], ["part-0", "part-1"]])
        return [f"--input={site}:{path}" for path in paths]

    def options(self):
        return ["--split", "bytes:1000", "--reduce", "concat"]

    def result(self):
        return "".join(f"{i + 1}\n" for count in (1000, 2000) for i in range(count)).encode()


class Named(Job):
    """Three named results of some of the chunks. The output is a folder, whose files are read in the order of their names."""

    TYPES = {"a": ("sum", "f32"), "b": ("min", "i64"), "c": ("sum", "u32")}

    def __init__(self, name):
        super().__init__(name)
        self.chunks = self.random.randint(1, 70)
        self.chosen = sorted(self.random.sample(range(self.chunks), self.random.randint(1, self.chunks)))
        self.parts = {result: self.draw_part(result, *how) for result, how in self.TYPES.items()}

    def draw_part(self, result, operator, cell_type):
        part = Divisible(f"{self.name}-{result}")
        part.shape, part.operator, part.type, part.format = "whole", operator, cell_type, FORMATS[cell_type]
        part.cells = part.width = self.random.randint(1, 300)
        part.outputs = [part.draw_output() for _ in range(self.chunks)]
        return part

    def chunk(self, number):
        return b"".join(part.encode(part.outputs[number]) for part in self.parts.values())

    def input(self):
        return b"".join(map(self.chunk, range(self.chunks)))

    def options(self):
        results = [f"--result={result}={part.operator}:{part.type}:{part.cells}" for result, part in self.parts.items()]
        return [f"--split=bytes:{len(self.chunk(0))}", "--chunks", ",".join(map(str, self.chosen)), *results]

    def result(self):
        for part in self.parts.values():
            part.outputs = [part.outputs[number] for number in self.chosen]
        return b"".join(part.result() for part in self.parts.values())


class Again(Job):
    """Meets the caches. Jobs that begin at about the same time share a survey, or a copy that differs in one byte, and a model."""

    kernel = ["sh", "-c", "sleep 0.2; cat - {model} | md5sum"]
    CHUNKS, CHUNK_BYTES = 40, 200_000

    def __init__(self, name):
        super().__init__(name)
        period, variant = name.rsplit("-", 1)[0], self.random.choice([0, 0, 1])
        shared = random.Random(period)
        self.path, self.survey = f"{period}.survey{variant}", bytearray(shared.randbytes(self.CHUNKS * self.CHUNK_BYTES))
        self.survey[shared.randrange(len(self.survey))] ^= variant
        self.model_path, self.model = f"{period}.model", shared.randbytes(1_000_000)

    def files(self):
        return {self.path: self.survey, self.model_path: self.model}

    def inputs(self):
        return ["--input", self.path]

    def options(self):
        return [f"--split=bytes:{self.CHUNK_BYTES}", f"--broadcast=model={self.model_path}", "--reduce=concat"]

    def result(self):
        chunks = (self.survey[i : i + self.CHUNK_BYTES] for i in range(0, len(self.survey), self.CHUNK_BYTES))
        return "".join(f"{hashlib.md5(chunk + self.model).hexdigest()}  -\n" for chunk in chunks).encode()


KINDS = {
    "run": Divisible,
    "abandoned": Divisible,
    "patient": Divisible,
    "alive": Alive,
    "doomed": Doomed,
    "skipping": Skipping,
    "resumed": Divisible,
    "equipped": Equipped,
    "missing": Missing,
    "broadcast": Broadcast,
    "large": Large,
    "dense": Dense,
    "seismic": Seismic,
    "unix": Unix,
    "stack": Stack,
    "python": Divisible,
    "scattered": Scattered,
    "named": Named,
    "again": Again,
}


def checkpoint_way(name):
    """How a job of mix.c takes checkpoints: by a call, or by restart files."""
    return random.Random(name).choice(["call", "each", "on"])


def mpi_values():
    """What every rank of mix.c holds after each step."""
    values = [1]
    for step in range(1, STEPS + 1):
        total = sum(values[-1] * (rank + 3) + step for rank in range(RANKS))
        values.append((total ^ (step % RANKS)) % 2**64)
    return values


def shuffle(folder, *arguments):
    program = Path(__file__).with_name("shuffle")
    return subprocess.run([program, *map(str, arguments)], cwd=folder, check=True, stdout=subprocess.PIPE).stdout


def make_folder(name, folder, turns=0):
    """The folder of a job of turns.c as it is submitted, or after so many turns on a plain file system."""
    Path(folder, "tree").mkdir(0o755, parents=True)
    for step in [*range(901, 905), *range(1, turns + 1)]:
        shuffle(folder, name, step)


def right_digest(name, kind):
    if kind == "folder":
        with tempfile.TemporaryDirectory() as folder:
            make_folder(name, folder, TURNS)
            return digest(shuffle(folder, "list"))
    if kind == "mpi":
        return digest(f"{mpi_values()[-1]}\n".encode() * RANKS)
    return digest(KINDS[kind](name).result())
