"""Random graphs of objects look the same in a kernel, cold or warm, as in the program.

GRIDSPAN_PROGRAMS says how many seeds to try. Replay one with `pytest -k 'graph and [SEED]'`.
"""

import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

CLASSES = """
import array, collections, dataclasses, datetime, decimal, enum, fractions, functools, pathlib, re, types, typing, numpy
class Box:
    tag = 0
    def __init__(self, one=None, two=None): self.two, self.one = two, one
    def method(self): return self.one
class Slotted:
    __slots__ = "one", "two"
    def __init__(self, one): self.one = one
@dataclasses.dataclass(frozen=True)
class Frozen:
    one: object
class Pair(typing.NamedTuple):
    one: object
    two: object
class Phase(enum.IntEnum):
    S = 2
    P = 1
class Rows(list): pass
class Table(dict):
    def __setitem__(self, key, value): super().__setitem__(key, [value])
class Queue(collections.deque): pass
class Doubled(list):
    def append(self, value): super().extend([value, value])
    def extend(self, values): super().extend([*values, None])
class Metres(float): pass
class Feet(float):
    def __new__(cls, metres): return super().__new__(cls, metres / 0.3048)
class Span(tuple):
    def __new__(cls, one, two=None): return super().__new__(cls, (one, two))
class Grid(numpy.ndarray): pass
class Trouble(Exception):
    def __init__(self, shot, why=None): super().__init__(f"shot {shot}"); self.why = why
def given(value, **attributes):
    for name, part in attributes.items(): setattr(value, name, part)
    return value
def after(value, change):
    change(value)
    return value
def holding(one, two):
    def get(two=two): return one
    return get
"""

LEAVES = [
    *("None", "True", "7", "2**70", "-0.0", "float('nan')", "1.5j", "'vp'", "b'\\xff'", "range(1, 9, 2)"),
    *("decimal.Decimal('1.50')", "fractions.Fraction(1, 3)", "pathlib.PurePosixPath('a/b')", "re.compile('a', re.I)"),
    *("datetime.datetime(2000, 1, 2, fold=1)", "numpy.float32(0.1)", "numpy.dtype('>i2')", "numpy.datetime64('2000')"),
    *("bytearray(b'ab')", "array.array('h', [1, -2])", "Phase.P", "Phase", "Box"),
    *("{7, 15, 23}", "set(range(0, 400, 16))", "frozenset([(1, 2), (9, 2), 8.0, 16])", "set([24, 16, 8, 0])"),
    *("numpy.arange(6.0)", "numpy.array(3)", "numpy.zeros((0, 2))", "numpy.arange(6, dtype='>f4').reshape(2, 3).T"),
    *("numpy.array([(1, 2.5)], 'i2,>f4')", "numpy.matrix([[1, 2], [3, 4]])", "numpy.frombuffer(b'abcd', 'u1')"),
    *("numpy.ma.array([1, 2], mask=[0, 1], fill_value=9)", "numpy.ma.array([1.0, 2], mask=[1, 0], hard_mask=True)"),
    *("CELLS", "CELLS[1]", "CELLS[:, ::-2]", "CELLS.T", "CELLS.view('u1')"),
    "after(numpy.ones(3), lambda cells: cells.setflags(write=False))",
]

# `A` and `B` stand for values that were made earlier.
HOLDERS = [
    *("[A, B]", "(A, B)", "{'z': A, 1: B}", "{(1, 'a'): A, None: B}", "slice(A, B)", "Box(A, B)", "Slotted(A)"),
    *("Frozen(A)", "Pair(A, B)", "Box(A).method", "holding(A, B)", "functools.partial(holding, A, two=B)"),
    *("collections.OrderedDict(b=A, a=B)", "collections.defaultdict(list, a=A)", "collections.deque([A, B], 5)"),
    *("collections.ChainMap({'a': A}, {'a': B})", "types.MappingProxyType({'a': A})", "types.SimpleNamespace(b=A, a=B)"),
    *("given(Rows([A]), unit=B)", "given(Queue([A], 3), unit=B)", "given(Metres(2), unit=A)", "given(Feet(2), unit=A)"),
    *("Table(a=A)", "Doubled([A, B])", "Doubled([A])", "Span(A, B)", "given(numpy.ones(2).view(Grid), step=A)"),
    *("Trouble(3, A)", "given(KeyError(A), __cause__=ValueError(B))", "given(holding(A, 0), other=B)"),
    *("type('Made', (Box,), {'other': A, 'tag': B})", "after(numpy.empty(1, object), lambda cells: cells.fill([A]))"),
]

# Each makes a holder that is filled only at the end, so that there are cycles.
LATE = [("[]", "{}.append({})"), ("{}", "{}['late'] = {}"), ("Box()", "{}.one = {}"), ("Slotted(0)", "{}.two = {}")]

# Where the graph is made and kept, and how the function finds it.
PLACES = [
    ("root = make()", "root"),
    ("root = solver.make()", "root"),
    ("get = holding(make(), 0)", "get()"),
    ("", "solver.ROOT"),
    ("solver.ROOT = solver.make()", "solver.ROOT"),
    ("solver.ROOT.append(make())", "solver.ROOT"),
    ("root = solver.ROOT[::2] + make()", "root, solver.ROOT"),
]

JOBS = """
def look(chunk): return f"{os.environ.setdefault('BORN', str(time.time_ns()))} {observe((FOUND, step))}".encode()
kernels = []
with gridspan.lease(slots=1) as lease:
    for step in range(3):
        job = lease.submit(look, tasks=1, dtype="u1", reduce="concat", software=False, save=False)
        kernel, got = job.result().tobytes().decode().split(" ", 1)
        kernels.append(kernel)
        direct = observe((FOUND, step))
        same = len(os.path.commonprefix([got, direct]))
        assert got == direct, "\\n".join(["", *(text[max(same - 150, 0) : same + 100] for text in (got, direct))])
print(len(kernels) - len(set(kernels)))
"""


def maker(rng):
    late = rng.choices(LATE, k=3)
    made = [empty for empty, _ in late] + rng.choices(LEAVES, k=8)

    def earlier():
        return f"v{rng.randrange(len(made))}"

    for holder in rng.choices(HOLDERS, k=12):
        made.append(f"(lambda A, B: {holder})({earlier()}, {earlier()})")
    lines = ["CELLS = numpy.arange(12.0).reshape(3, 4).copy()", *(f"v{number} = {text}" for number, text in enumerate(made))]
    lines += [fill.format(f"v{number}", earlier()) for number, (_, fill) in enumerate(late)]
    lines.append(f"return [{', '.join(f'v{number}' for number in rng.sample(range(len(made)), 12))}]")
    return "def make():\n" + "".join(f"    {line}\n" for line in lines)


@pytest.mark.parametrize("seed", range(int(os.environ.get("GRIDSPAN_PROGRAMS", "14"))))
def test_a_random_graph_is_the_same_in_cold_and_warm_kernels_and_none_is_refused(seed, tmp_path):
    rng = random.Random(seed)
    keeping, found = PLACES[seed % len(PLACES)]
    script = "import os, time, gridspan, solver\nfrom observer import observe" + CLASSES + maker(rng) + keeping
    (tmp_path / "main.py").write_text(script + JOBS.replace("FOUND", found))
    (tmp_path / "solver.py").write_text(CLASSES + maker(rng) + "ROOT = make()")
    (tmp_path / "observer.py").write_text(Path(__file__).with_name("observer.py").read_text())
    done = subprocess.run([sys.executable, tmp_path / "main.py"], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    assert int(done.stdout) > 0, "no job met a warm kernel"
