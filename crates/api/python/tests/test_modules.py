"""A job equals a direct call of its function, whatever its program has done to its modules."""

import os
import random
import subprocess
import sys

import gridspan
import pytest

CHECK = """
import gridspan, warnings
warnings.simplefilter("error")
job = gridspan.submit(lambda chunk: repr(look()).encode(), tasks=1, dtype="u1", reduce="concat", local=True)
got, direct = job.result().tobytes().decode(), repr(look())
assert got == direct, f"the job gave\\n{got}\\nand the call\\n{direct}"
"""


def run(folder, script, files, **variables):
    for name, text in {**files, "main.py": script + CHECK}.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    command = [sys.executable, folder / "main.py"]
    return subprocess.run(command, env={**os.environ, **variables}, capture_output=True, text=True)


PRELUDE = """
import collections, dataclasses, enum, functools, threading, types, numpy
LOCK = threading.Lock()
class Mode(enum.Enum):
    SLOW = 1
    FAST = 2
@dataclasses.dataclass
class Box:
    item: object = None
    shared = 0
    def method(self): return a
class Slotted:
    __slots__ = ("item",)
    def __init__(self, item): self.item = item
class Guarded:
    def __init__(self, item): self.item, self.lock = item, threading.Lock()
def closing(item):
    def get(): return item
    def put(new):
        nonlocal item
        item = new
    get.put = put
    return get
def first(self=None): return b
def second(self=None): return c
a = b = c = d = 0
"""

# Writes out all that can be reached, with a number for each object, so that sharing shows too.
LOOK = """
import collections, enum, functools, types, numpy
class Phase(enum.Enum):
    P = 1
def local(self=None): return 7
def show(it, seen):
    if isinstance(it, types.ModuleType): return it.__name__
    if isinstance(it, (int, float, str, type(None))): return it
    if isinstance(it, tuple): return [show(part, seen) for part in it]
    if id(it) in seen: return f"#{seen[id(it)][0]}"
    seen[id(it)] = len(seen), it
    if isinstance(it, enum.Enum): return it.name, it is Phase.P, show(type(it), seen)
    if isinstance(it, type): return it.__name__, show(getattr(it, "shared", None), seen)
    if isinstance(it, dict): return [(show(key, seen), show(part, seen)) for key, part in it.items()]
    if isinstance(it, (list, collections.deque)): return [show(part, seen) for part in it]
    if isinstance(it, set): return sorted(it)
    if isinstance(it, numpy.ndarray): return it.tolist()
    if isinstance(it, functools.partial): return show(it(), seen)
    if callable(it): return show(it(), seen), show(getattr(it, "item", None), seen)
    method = it.method() if hasattr(it, "method") else None
    return show(type(it), seen), show(getattr(it, "item", None), seen), show(method, seen)
def poke(it, new):
    if isinstance(it, dict): it[len(it) % 2 * "k"] = new
    elif isinstance(it, (list, collections.deque)): it.append(new)
    elif isinstance(it, set): it.add("more")
    elif isinstance(it, numpy.ndarray): it += 1
    elif hasattr(it, "put"): it.put(new)
    elif isinstance(it, types.FunctionType): it.item = new
    elif hasattr(it, "item"): it.item = new
def look():
    seen = {}
    values = [getattr(module, name, "deleted") for module in (m1, m2) for name in "abcdfg"]
    return show(values, seen), show(held, seen)
"""


def value(rng, prefixes, depth=2):
    """An expression, which may refer to what the modules with these prefixes hold."""
    at = rng.choice(prefixes)
    if depth == 0 or rng.random() < 0.3:
        names = [*"abcdabcd", "first", "second", "Mode.FAST", "Box"]
        modules = [it[:-1] for it in prefixes if it]
        return rng.choice([str(rng.randrange(99)), "'text'", *modules, *(at + name for name in names)])
    forms = [
        "[{0}, {1}]", "({0}, {1})", "{{'k': {0}, 'j': {1}}}", "{{{at}Mode.SLOW: {0}}}", "{{'x', 'y', 'z'}}",
        "numpy.arange(3.0)", "{at}Box({0})", "{at}Slotted({0})", "{at}closing({0})", "(lambda it={0}: it)",
        "collections.OrderedDict(k={0})", "collections.deque([{0}])", "types.SimpleNamespace(item={0})",
        "functools.partial(lambda it: it, {0})",
    ]  # fmt: skip
    return rng.choice(forms).format(value(rng, prefixes, depth - 1), value(rng, prefixes, depth - 1), at=at)


def program(seed):
    rng, files = random.Random(seed), {}
    for number, imports in enumerate([[], [], ["m0", "m1"]]):
        prefixes = ["", *(f"{it}." for it in imports)]
        lines = [PRELUDE, *(f"import {it}" for it in imports), *(f"from {it} import d" for it in imports)]
        lines += [f"{rng.choice('abcd')} = {value(rng, prefixes)}" for _ in range(6)]
        lines += [f"def f(it={value(rng, prefixes, 1)}): return it, d", f"g = Guarded({value(rng, prefixes, 1)})"]
        files[f"m{number}.py"] = "\n".join(lines)
    files["extra.py"] = files["m0.py"]
    lines, prefixes = [LOOK, "import m0, m1, m2, extra"], ["m0.", "m1.", "m2.", "extra."]
    for _ in range(rng.randrange(1, 16)):
        at, name = rng.choice(prefixes), rng.choice("abcd")
        new = rng.choice(["Phase.P", "local", *(value(rng, prefixes, it) for it in (0, 0, 0, 1, 1, 2))])
        changes = [
            f"{at}{name} = {new}", f"{at}{name} = {new}", f"poke({at}{name}, {new})", f"poke({at}{name}, {new})",
            f"poke({at}g, {new})", f"{at}Box.shared = {new}", f"{at}f.__defaults__ = ({new},)",
            f"{at}Box.method = {rng.choice(prefixes)}second", f"{at}first, {at}second = {at}second, {at}first",
        ]  # fmt: skip
        lines.append(rng.choice(changes))
    lines.append(f"held = {value(rng, prefixes)}, m1.a, m2.b")
    lines.append(rng.choice(["", "del m1.f"]))
    return "\n".join(lines), files


@pytest.mark.parametrize("seed", range(int(os.environ.get("GRIDSPAN_PROGRAMS", 12))))
def test_a_generated_program(seed, tmp_path):
    done = run(tmp_path, *program(seed))
    assert done.returncode == 0, done.stderr


ORDINARY = """
import abc, ctypes, dataclasses, enum, functools, logging, os, pathlib, queue, re, sys, threading, typing, numpy
from os import environ
from numpy import sin
HERE, LOG, WORD = pathlib.Path(__file__).resolve().parent, logging.getLogger(__name__), re.compile("a+")
LIBM, JOBS, LOCAL, T = ctypes.CDLL("libm.so.6"), queue.Queue(), threading.local(), typing.TypeVar("T")
LIBM.cos.argtypes, LIBM.cos.restype = [ctypes.c_double], ctypes.c_double
RANDOM, MISSING, PAIR = numpy.random.default_rng(1), object(), typing.Optional[tuple[int, int]]
class Flags(enum.IntFlag):
    A = 1
    B = 2
class Point(typing.NamedTuple):
    x: int = 1
class Base(abc.ABC, typing.Generic[T]):
    @abc.abstractmethod
    def size(self): ...
@dataclasses.dataclass(frozen=True)
class Grid(Base[int]):
    nx: int = 3
    def size(self): return self.nx
    @functools.cached_property
    def area(self): return self.nx**2
    @property
    def twice(self): return 2 * self.nx
    @classmethod
    def make(cls): return cls()
GRID, EACH = Grid.make(), numpy.vectorize(abs, otypes=[int])
@functools.singledispatch
def double(it): return 2 * it
@functools.cache
def table(): return (HERE / "table").read_text()
def look(it=MISSING):
    LOG.debug("looking"), LIBM.ilogb, EACH(1), repr(GRID)
    numbers = LIBM.cos(0), GRID.area, GRID.twice, double(2), RANDOM.random(), int(Flags.A | Flags.B), Point().x
    return numbers, table(), it is MISSING, isinstance(GRID, Base), environ is os.environ
"""

PROGRAMS = {
    "an ordinary module that has been used": (
        "from solver import look\nlook()",
        {"solver/__init__.py": ORDINARY, "solver/table": "1"},
    ),
    "settings in a file beside the module": (
        "import settings\nlook = lambda: settings.V",
        {"settings.py": "import os\nV = os.path.exists(__file__ + '.json')", "settings.py.json": ""},
    ),
    "settings in a file of the user's": (
        "import settings\nlook = lambda: settings.V",
        {"settings.py": "import os\nV = os.path.exists(os.environ.get('HOME', '') + '/settings')", "settings": ""},
    ),
    "an import that needs a variable": (
        "import solver\nsolver.V = 2\nlook = lambda: (solver.V, solver.W)",
        {"solver.py": "import os\nos.environ['OMP_NUM_THREADS']\nV, W = 1, os.environ.get('W')"},
    ),
    "a module that was edited and not reloaded": (
        "import solver\nopen(solver.__file__, 'w').write('V = 2\\ndef look(): return V * 100')\nlook = solver.look",
        {"solver.py": "import functools\nV = 1\n@functools.cache\ndef look(): return V * 10"},
    ),
    "a module that was reloaded": (
        "import solver, importlib\nold = solver.Box()\nimportlib.reload(solver)\nsolver.V = 2\n"
        "look = lambda: (old.get(), isinstance(old, solver.Box))",
        {"solver.py": "V = 1\nclass Box:\n    def get(self): return V"},
    ),
    "views of an array that was changed": (
        "import grid\ngrid.V[0] = 5\ngrid.TOP, grid.LOW = grid.V[:1], grid.LOW.copy()\n"
        "def look():\n    grid.V += 1\n    return grid.INNER, grid.TOP, grid.LOW",
        {"grid.py": "import numpy\nV = numpy.zeros(9).reshape(3, 3)\nINNER, LOW = V[:2, 1:], V[2]"},
    ),
    "a name that was bound to an installed package's object": (
        "import solver\nsolver.CODES, solver.DAYS = {'a': 1}, [1]\nlook = solver.look",
        {
            "solver.py": "import calendar, errno\nCODES, DAYS = errno.errorcode, calendar.mdays\n"
            "look = lambda: (CODES, DAYS, errno.errorcode[1], calendar.mdays)"
        },
    ),
    "a random table": (
        "from table import look",
        {"table.py": "import numpy\nV = numpy.random.rand(4).reshape(2, 2)\nlook = lambda: V.tolist()"},
    ),
    "a module that the nodes cannot import, and do not need": (
        "import plots, solver\nsolver.V = 2\nlook = solver.look",
        {
            "solver.py": "V = 1\ndef look(): return V\ndef draw(): import plots",
            "plots.py": "open(__file__ + '.style').close()",
            "plots.py.style": "",
        },
    ),
    "a seeded generator in place of an unseeded one": (
        "import noise, numpy, copy\nnoise.RANDOM = numpy.random.default_rng(1)\n"
        "look = lambda: copy.deepcopy(noise.RANDOM).random()",
        {"noise.py": "import numpy\nRANDOM = numpy.random.default_rng()"},
    ),
    "sets whose members refer to them": (
        "class Well: pass\na, b = Well(), Well()\na.field, b.field = {a}, frozenset([b])\nfields = a.field, b.field\n"
        "del a, b\nlook = lambda: [[well.field is it for well in it] for it in fields]",
        {},
    ),
    "the order of a set of numbers": ("shots = set(range(0, 200, 8))\nlook = lambda: list(shots)", {}),
    "subclasses that register themselves": (
        "import media\nclass Salt(media.Water): name = 'salt'\nclass Rock(media.Solid): name = 'rock'\n"
        "look = lambda: ({key: it.__name__ for key, it in media.KNOWN.items()}, media.Medium.count, media.made)",
        {
            "media.py": "KNOWN, made = {}, 0\nclass Medium:\n    count = 0\n    def __init_subclass__(cls):\n"
            "        KNOWN[cls.name] = cls\n        Medium.count += 1\nclass Water(Medium): name = 'water'\n"
            "class Meta(type):\n    def __init__(cls, *_):\n        global made\n        made += 1\n"
            "        KNOWN[cls.name] = cls\nclass Solid(metaclass=Meta): name = 'solid'"
        },
    ),
    "a subclass that is made after what it would change has been sent": (
        "import media\nclass Salt(media.Medium): pass\nlook = lambda: (Salt.__name__, media.MADE)",
        {
            "media.py": "import collections\nMADE = collections.Counter()\nclass Medium:\n"
            "    def __init_subclass__(cls): MADE['media'] += 1"
        },
    ),
    "a thread's settings": (
        "import solver\nsolver.OWN.v = 2\ndel solver.OWN.w\nlook = lambda: vars(solver.OWN)",
        {"solver.py": "import threading\nOWN = threading.local()\nOWN.v = OWN.w = 1"},
    ),
    "a context's settings": (
        "import solver\nsolver.V.set(2)\nlook = lambda: solver.V.get()",
        {"solver.py": "import contextvars\nV = contextvars.ContextVar('V', default=1)"},
    ),
    "values from a file that are set back to their defaults": (
        "import solver\nsolver.V, solver.Grid.size, solver.SHAPE[0] = 1, 1, 1\ndel solver.MORE['v']\n"
        "look = lambda: (solver.V, solver.Grid.size, solver.SHAPE, solver.MORE)",
        {
            "solver.py": "import os\nV, MORE, path = 1, {}, os.environ['HOME'] + '/settings'\n"
            "if os.path.exists(path):\n    with open(path) as file: V = MORE['v'] = int(file.read())\n"
            "SHAPE = [V]\nclass Grid: size = V",
            "settings": "2",
        },
    ),
    "a value from a variable that is set back to its default": (
        "import solver\nsolver.V = '8'\nlook = lambda: solver.V",
        {"solver.py": "import os\nV = os.environ.get('OMP_NUM_THREADS', '8')"},
    ),
    "a package that holds files and streams": (
        "import io, os, sys, numpy\nos.chdir(sys.path[0])\nnumpy.savez('solver/model', v=[1])\nimport solver\n"
        "sys.stdout = io.StringIO()\nlook = lambda: (solver.V, solver.file.closed, solver.MODEL['v'])",
        {
            "solver/__init__.py": "import logging, pathlib, sys, numpy\nHERE = pathlib.Path(__file__).parent\n"
            "with open(HERE / 'table') as file: V = file.read()\nMODEL = numpy.load(HERE / 'model.npz')\n"
            "HANDLERS = logging.FileHandler('run.log'), logging.StreamHandler(sys.stdout)",
            "solver/table": "1",
        },
    ),
    "a submodule that the nodes cannot import, and do not need": (
        "import solver.plots\nfrom solver.core import look",
        {
            "solver/__init__.py": "",
            "solver/core.py": "def look(): return 1",
            "solver/plots.py": "open(__file__ + '.coast').close()",
            "solver/plots.py.coast": "0" * (2 << 20),
        },
    ),
    "long tables that were changed": (
        "import solver\nsolver.ROWS[5], solver.NAMED[7] = (1, 'b'), (2.5,)\ndel solver.NAMED[6]\n"
        "look = lambda: (solver.ROWS[:9], list(solver.NAMED.items())[:9])",
        {"solver.py": "ROWS = [(it, 'a') for it in range(2000)]\nNAMED = dict(enumerate(ROWS))"},
    ),
    "weak collections that were filled": (
        "import wells\nwell = wells.KNOWN['a'] = wells.Well()\nwells.ALL.add(well)\nwells.DEPTHS[well] = 9\n"
        "look = lambda: (list(wells.KNOWN), [wells.DEPTHS.get(it) for it in wells.ALL])",
        {
            "wells.py": "from weakref import *\nclass Well: pass\n"
            "KNOWN, ALL, DEPTHS = WeakValueDictionary(), WeakSet(), WeakKeyDictionary()"
        },
    ),
    "a class that was registered with an abstract one": (
        "import grids\ngrids.Grid.register(list)\nlook = lambda: isinstance([], grids.Grid)",
        {"grids.py": "import abc\nclass Grid(abc.ABC): pass"},
    ),
    "a newer package on PYTHONPATH": (
        "import tqdm\nlook = lambda: tqdm.__version__",
        {"site-packages/tqdm/__init__.py": "__version__ = '99'"},
    ),
    "a setting of an installed package": (
        "import tqdm.cli\ntqdm.cli.CLI_EXTRA_DOC = 'new'\n"
        "look = lambda: tqdm.cli.CLI_EXTRA_DOC",
        {},
    ),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_written_program(name, tmp_path):
    variables = dict(HOME=str(tmp_path), PYTHONPATH=str(tmp_path / "site-packages"), OMP_NUM_THREADS="1", W="w")
    # A local job would inherit these, and a node does not.
    script = PROGRAMS[name][0] + "\nimport os\ndel os.environ['PYTHONPATH'], os.environ['W']"
    done = run(tmp_path, script, PROGRAMS[name][1], **variables)
    assert done.returncode == 0, done.stderr


def test_a_value_that_cannot_be_pickled_is_refused_if_it_was_swapped_for_another_of_its_type(tmp_path):
    solver = "import mmap\ndef table(text):\n    it = mmap.mmap(-1, 4)\n    it.write(text)\n    return it\n"
    script = "import solver\nsolver.TABLE = solver.table(b'4500')\nlook = lambda: solver.TABLE[:]"
    done = run(tmp_path, script, {"solver.py": solver + "TABLE = table(b'1500')"})
    assert "InvalidJob: solver.TABLE has changed" in done.stderr


def test_a_compiled_object_is_refused_if_it_was_swapped_for_one_with_other_arrays(tmp_path):
    script = "import numpy, solver\nsolver.CELLS = numpy.ones(2).flat\nlook = lambda: solver.CELLS[0]"
    done = run(tmp_path, script, {"solver.py": "import numpy\nCELLS = numpy.zeros(2).flat"})
    assert "InvalidJob: solver.CELLS has changed" in done.stderr


def test_a_database_in_memory_is_refused_if_its_rows_were_changed(tmp_path):
    solver = "import sqlite3\nDB = sqlite3.connect(':memory:')\nDB.execute('create table wells(depth)')"
    script = "import solver\nlook = lambda: solver.DB.execute('select * from wells').fetchall()\n"
    assert run(tmp_path, script, {"solver.py": solver}).returncode == 0
    done = run(tmp_path, script + "solver.DB.execute('insert into wells values(1)')", {"solver.py": solver})
    assert "InvalidJob: solver.DB has changed" in done.stderr


def test_a_long_table_is_compared_in_one_piece():
    rows = [(it, "well", (0.5, None)) for it in range(5000)]
    for table in rows, dict(enumerate(rows)), dict.fromkeys(rows):
        assert len(gridspan._graph.Reader(()).open(table)[2]) == 1


def test_a_job_with_an_id_names_the_arrays_that_would_keep_a_retry_from_attaching(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "work.py").write_text("import numpy\nSPACE = numpy.random.rand(4)\ndef shot(_): return [1]")
    with pytest.warns(UserWarning, match="work.SPACE differs at every import and is sent"):
        gridspan.submit(__import__("work").shot, tasks=1, dtype="f8", shape=1, id="work", local=True).result()


def test_an_unseeded_generator_stays_each_kernel_s_own(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "noise.py").write_text("from numpy.random import randn\ndef draw(_): return [randn()]")
    draw = __import__("noise").draw
    draw(None)
    with pytest.warns(UserWarning, match="noise.randn differs at every import"):
        future = gridspan.submit(draw, tasks=1, dtype="f8", shape=1, local=True)
    assert future.result() != draw(None)
