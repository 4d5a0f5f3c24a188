"""A job equals a direct call of its function, whatever its program has done to its modules."""

import os
import random
import re
import subprocess
import sys

import gridspan
import pytest

CHECK = """
import gridspan, warnings
warnings.simplefilter("error")
# One program's module opens this log in the working folder.
warnings.filterwarnings("ignore", '[^;]*: kernels have left files that are not kept, such as "run.log"')
job = gridspan.submit(lambda chunk: repr(look()).encode(), tasks=1, dtype="u1", reduce="concat", local=True)
got, direct = job.result().tobytes().decode(), repr(look())
assert got == direct, f"the job gave\\n{got}\\nand the call\\n{direct}"
"""


def run(folder, script, files, **variables):
    for name, text in {**files, "main.py": script + CHECK}.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    command = [sys.executable, folder / "main.py"]
    return subprocess.run(command, env={**os.environ, **variables}, capture_output=True, text=True, check=False)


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


@pytest.mark.parametrize("seed", range(int(os.environ.get("GRIDSPAN_PROGRAMS", "12"))))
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

WELLS = """
import threading, weakref
class Well: pass
class Log:
    def __init__(self): self.lock = threading.Lock()
KNOWN, ALL, DEPTHS = weakref.WeakValueDictionary(), weakref.WeakSet(), weakref.WeakKeyDictionary()
"""

CONNECTING = """
import sqlite3, threading
OWN = threading.local()
def ask(database=":memory:"):
    if not hasattr(OWN, "connection"): OWN.connection = sqlite3.connect(database)
    return OWN.connection.execute("select count(*) from sqlite_master").fetchone()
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
    "live objects that cannot be sent, and are not used": (
        "import wells\nlog, well = wells.Log(), wells.Well()\nwells.ALL.update([log, well])\n"
        "wells.KNOWN.update(log=log, well=well)\nwells.DEPTHS.update({log: 1, well: 2})\n"
        "look = lambda: (len(wells.ALL), list(wells.KNOWN), wells.DEPTHS[wells.KNOWN['well']])",
        {"wells.py": WELLS},
    ),
    "cached results that are older than a setting, or were changed": (
        "import solver\nsolver.look()\nsolver.V = 2\nsolver.settings()['v'] = 3\nsolver.kept(5)\n"
        "look = lambda: (solver.look(), solver.kept(6), solver.kept.cache_info().currsize, solver.kept.__name__)",
        {
            "solver.py": "from functools import cache, lru_cache\nV = 1\n@cache\ndef settings(): return {'v': V}\n"
            "FIRST = settings()\n@lru_cache(9, typed=True)\ndef kept(*given, **named): return [V, given, named]\n"
            "class Grid:\n    @property\n    @lru_cache\n    def size(self): return V\nGRID = Grid()\n"
            "def look():\n    return settings() is FIRST, FIRST, GRID.size, "
            "kept(1), kept(1.0), kept((1, 2), a=3, b=4), kept()"
        },
    ),
    "a cache of the script's": (
        "import dataclasses, functools\nv = 1\n@functools.cache\ndef steps(n): return v + (n and steps(n - 1))\n"
        "@dataclasses.dataclass(frozen=True)\nclass Grid:\n    n: int\n    @functools.cache\n"
        "    def size(self): return v\nGrid(1).size(), steps(3)\nv = 2\nlook = lambda: (steps(4), Grid(1).size())",
        {},
    ),
    "a cached set-up that the function clears": (
        "import solver\nsolver.set_up()\nlook = lambda: (solver.set_up.cache_clear(), solver.set_up(), solver.STEPS)",
        {"solver.py": "import functools\nSTEPS = []\n@functools.cache\ndef set_up(): STEPS.append(1)"},
    ),
    "cached results whose argument has changed": (
        "import solver\nmodels = solver.Model(1), solver.Model(2)\n"
        "look = lambda: [time(it) for time in solver.TIMES for it in models]\nlook()\n"
        "models[0].v = 3\nlook()\nmodels[1].v = 4",
        {
            "solver.py": "import dataclasses, functools\n@dataclasses.dataclass(unsafe_hash=True)\nclass Model:\n"
            "    v: int\nTIMES = [functools.lru_cache(it)(lambda model: model.v) for it in (None, 9)]"
        },
    ),
    "views that are sent with their arrays": (
        "import numpy, solver\nsolver.work()\ngrid = numpy.zeros((3, 4), order='F')\nrow = grid[1, ::-2]\n"
        "def look():\n    row[:], solver.work()[1][:] = (1, 2), 3\n    return grid, solver.work()[0]",
        {"solver.py": "import functools, numpy\n@functools.cache\ndef work(): return (it := numpy.zeros(6)), it[2:4]"},
    ),
    "masked arrays that were changed": (
        "import solver, numpy\nsolver.LIVE.mask[2] = True\nsolver.ALL[3] = numpy.ma.masked\n"
        "solver.ALL.harden_mask()\nsolver.LATE.fill_value = 7\nsolver.EVEN = solver.LIVE[1:][::-2]\n"
        "def look():\n    solver.TRACES[:], solver.DEAD[0] = (1, 2, 3, 4), True\n    solver.ALL[3] = 9\n"
        "    return solver.LIVE, solver.ALL, solver.LATE, solver.EVEN, solver.LATE.data",
        {
            "solver.py": "import numpy\nTRACES, DEAD = numpy.zeros(4), numpy.array([0, 1, 0, 0], bool)\n"
            "LIVE, ALL = numpy.ma.masked_array(TRACES, DEAD), numpy.ma.masked_array(TRACES)\nLATE = LIVE[1:]"
        },
    ),
    "views through subclasses of an array that was changed": (
        "import solver\nsolver.V[0] = 5\ndef look():\n    solver.V[1] = 7\n"
        "    return solver.MATRIX, solver.RECORDS.vs, solver.GRID, solver.GRID.spacing",
        {
            "solver.py": "import numpy\nclass Grid(numpy.ndarray): pass\nV = numpy.zeros((2, 2))\n"
            "MATRIX, GRID = V.view(numpy.matrix), V.view(Grid)[:, 1]\nGRID.spacing = 12\n"
            "RECORDS = V.view([('vp', 'f8'), ('vs', 'f8')], numpy.recarray)"
        },
    ),
    "views of the script's that are sent without their array": (
        "import numpy\nlive = numpy.ma.masked_array(numpy.zeros(4), [0, 1, 0, 0], hard_mask=True)\nlate = live[1:]\n"
        "grid = numpy.zeros(6).reshape(2, 3)\ncolumn = grid[:, 1]\n"
        "def look():\n    late[:], live[3], column[:] = 5, numpy.ma.masked, 2\n    return live, late, grid",
        {},
    ),
    "an array with attributes": (
        "import numpy\nclass Grid(numpy.ndarray):\n"
        "    def __array_finalize__(self, other): self.spacing = getattr(other, 'spacing', 1)\n"
        "grid = numpy.ones(2).view(Grid)\ngrid.spacing = 12\nlook = lambda: (grid.tolist(), grid.spacing)",
        {},
    ),
    "a record of the script's view": (
        "import numpy\nheaders = numpy.ones(3, [('offset', 'f8')]).view(numpy.recarray)\n"
        "look = lambda: float(headers[0].offset)",
        {},
    ),
    "arrays with slots or a mask, and attributes": (
        "import numpy, solver\nclass Slotted(numpy.ndarray): __slots__ = ('spacing',)\n"
        "grids = [numpy.ones(2).view(Slotted), solver.Masked([1, 2], [0, 1], fill_value=7)]\n"
        "for it in (*grids, solver.GRID): it.spacing = 12\n"
        "look = lambda: ([(it.tolist(), it.spacing) for it in (*grids, solver.GRID)], grids[1].filled().tolist())",
        {"solver.py": "import numpy\nclass Masked(numpy.ma.MaskedArray): spacing = 1\nGRID = Masked([3, 4], [1, 0])"},
    ),
    "a changed attribute of a module's array": (
        "import solver\nsolver.grid.spacing = 12\nlook = lambda: solver.grid.spacing",
        {"solver.py": "import numpy\nclass Grid(numpy.ndarray): spacing = 1\ngrid = numpy.ones(2).view(Grid)"},
    ),
    "a hook that lists a class with a parent of the script's": (
        "from solver import Term\nclass Damping(Term): pass\nclass Sponge(Damping): pass\n"
        "look = lambda: Sponge.__base__.terms",
        {
            "solver.py": "class Term:\n    terms = []\n"
            "    def __init_subclass__(kind): kind.__base__.terms.append(kind.__name__); kind.terms = []"
        },
    ),
    "a class that was registered with an abstract one": (
        "import grids\ngrids.Grid.register(list)\nlook = lambda: isinstance([], grids.Grid)",
        {"grids.py": "import abc\nclass Grid(abc.ABC): pass"},
    ),
    "the script's arguments": ("import sys\nsys.argv[1:] = ['30']\nlook = lambda: sys.argv[1:]", {}),
    "the script's arguments, which a module parses": (
        "import sys\nsys.argv[1:] = ['30']\nfrom solver import look",
        {"solver.py": "import argparse\ndef look(): return argparse.ArgumentParser().parse_known_args()"},
    ),
    "values that cannot be sent, and are not used": (
        "import solver\nsolver.ask(), solver.guard(), solver.set_up()\n"
        "look = lambda: (solver.guard(2)[0], len(solver.ALL))",
        {
            "solver.py": CONNECTING + "import bz2, functools, os, random\n"
            "ALL = os.urandom(8), bz2.BZ2Compressor(), random.Random()\nBORN = os.getpid()\n@functools.cache\n"
            "def guard(n=1): return n, threading.Lock()\n@functools.cache\ndef set_up(): pass"
        },
    ),
    "views that overlap, and are sent without their array": (
        "import numpy\ngrid = numpy.zeros((3, 4))\nrow, column = grid[1], grid[:, 2]\ndel grid\n"
        "def look():\n    row[:] += 1\n    return column",
        {},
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
    variables = {"HOME": str(tmp_path), "PYTHONPATH": str(tmp_path / "site-packages"), "OMP_NUM_THREADS": "1", "W": "w"}
    # A local job would inherit these, and a node does not.
    script = PROGRAMS[name][0] + "\nimport os\ndel os.environ['PYTHONPATH'], os.environ['W']"
    done = run(tmp_path, script, PROGRAMS[name][1], **variables)
    assert done.returncode == 0, done.stderr


SET_UPS = {
    "a cached set-up, with effects within the modules and outside them": (
        "import solver\nsolver.set_up()\nsolver.TABLE[0] = 7\n"
        "look = lambda: (solver.set_up(), solver.set_up(), solver.STEPS, solver.TABLE, "
        "solver.decimal.getcontext().prec)",
        {
            "solver.py": "import decimal, functools, numpy\nSTEPS, TABLE = [], numpy.ones(2)\n@functools.cache\n"
            "def set_up():\n    decimal.getcontext().prec = 5\n    STEPS.append(1)\n    TABLE[:] *= 2"
        },
    ),
    "a cached set-up of the script's": (
        "import decimal, functools\nsteps = []\n@functools.cache\n"
        "def set_up():\n    decimal.getcontext().prec = 5\n    steps.append(1)\n"
        "set_up()\nlook = lambda: (set_up(), steps, decimal.getcontext().prec)",
        {},
    ),
    "a cached set-up of an object": (
        "import solver\nmodel = solver.Model()\nmodel.to_metres()\n"
        "look = lambda: (model.to_metres(), model.v, model.top, solver.decimal.getcontext().prec)",
        {
            "solver.py": "import decimal, functools, numpy\nclass Model:\n"
            "    def __init__(self): self.v, self.top = numpy.ones(2), 2\n    @functools.cache\n"
            "    def to_metres(self): self.v *= 1000; self.top *= 1000; decimal.getcontext().prec = 5"
        },
    ),
    "a cached set-up that changes the script's arrays through another": (
        "import functools, numpy, solver\nv, masked = numpy.ones(2), numpy.ma.array([1, 2], mask=[0, 1])\n"
        "def scale(): v[:] *= 10; masked[0] += 1\n@functools.cache\ndef inner(): scale()\n"
        "solver.set_up(inner)\nlook = lambda: (solver.set_up(inner), inner(), v, masked.tolist())",
        {"solver.py": "import functools\n@functools.cache\ndef set_up(step): step()"},
    ),
    "a cached set-up that changes a cached result of the script's": (
        "import functools, numpy, types\n@functools.cache\ndef model(): return types.SimpleNamespace(v=numpy.ones(2))\n"
        "@functools.cache\ndef set_up(): model().v *= 1000\nset_up()\nlook = lambda: (set_up(), model())",
        {},
    ),
    "a cached set-up that draws from generators and a queue": (
        "import solver\nsolver.set_up()\nlook = lambda: (solver.set_up(), solver.draw(), solver.ROWS)",
        {
            "solver.py": "import collections, copy, functools, numpy, random\nROWS = collections.deque([1, 2, 3], 5)\n"
            "ALL = [numpy.random.default_rng(1), numpy.random.RandomState(1), random.Random(1)]\n"
            "def draw(): return [it.random() for it in copy.deepcopy(ALL)]\n@functools.cache\n"
            "def set_up(): ROWS.popleft(), [it.random() for it in ALL]"
        },
    ),
    "a cached set-up that seeds the process's generator": (
        "import solver\nsolver.set_up()\nlook = lambda: (solver.set_up(), solver.random.random())",
        {
            "solver.py": "import functools, random\nfrom random import seed\n"
            "@functools.cache\ndef set_up(): seed(1)"
        },
    ),
}


@pytest.mark.parametrize("name", SET_UPS)
def test_a_cached_set_up_that_the_program_has_called_is_refused(name, tmp_path):
    said = run(tmp_path, *SET_UPS[name]).stderr
    assert re.search(r"JobFailed.*(set_up|to_metres) is cached for what it does.*initializer=", said, re.DOTALL), said


@pytest.mark.parametrize("local", [False, True])
def test_an_initializer_runs_once_in_each_kernel_after_the_modules_have_their_values(local, tmp_path, monkeypatch):
    name = f"initialised_{local}"
    (tmp_path / f"{name}.py").write_text(
        "import decimal, functools, sqlite3\nDIGITS, CALLS, DB = 1, [], None\n@functools.cache\ndef set_up():\n"
        "    global DB\n    DB, decimal.getcontext().prec = sqlite3.connect(':memory:'), DIGITS\n    CALLS.append(1)\n"
        "def shot(_): return [len(CALLS), decimal.getcontext().prec, *DB.execute('select 7').fetchone()]"
    )
    monkeypatch.syspath_prepend(tmp_path)
    solver, job = __import__(name), {"tasks": 9, "dtype": "i8", "shape": 3, "local": local}
    solver.DIGITS, solver.DB = 5, solver.sqlite3.connect(":memory:")
    with pytest.raises(gridspan.InvalidJob, match=f"{name}.DB has changed.*initializer=.*argument"):
        gridspan.submit(solver.shot, **job)
    assert gridspan.submit(solver.shot, initializer=solver.set_up, **job).result().tolist() == [9, 45, 63]
    with pytest.raises(gridspan.JobFailed, match=f"{name}.DB has changed"):
        gridspan.submit(solver.shot, initializer=lambda: None, **job).result()


@pytest.mark.parametrize("made", ["frombuffer(bytearray(32))", "matrix([0.0] * 4).T.copy()", "zeros(4, '>f8')"])
def test_views_that_would_be_parted_are_refused(made, tmp_path):
    script = f"import numpy\ngrid = numpy.{made}\ngrid[:] = 0\nlook = lambda: (top.fill(1), low.tolist())\n"
    assert "InvalidJob: a " in (said := run(tmp_path, script + "top, low = grid[:3], grid[2:]", {}).stderr), said
    assert "shares cells" in said
    done = run(tmp_path, script + "top, low = grid[::2], grid[1::2]", {})
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("is_set_by_script", [False, True])
@pytest.mark.parametrize("place", ["script", "module"])
def test_a_variable_that_is_not_sent_is_refused_by_name(place, is_set_by_script, tmp_path):
    reader = "import os\ndef look(): return os.getenv('HERTZ', '25')\n"
    script = "import functools, gridspan, os\n" + ("from solver import look\n" if place == "module" else reader)
    # A local job would inherit the variable, and a node does not.
    script += "os.environ['HERTZ'] = '30'\n" * is_set_by_script + "os.unsetenv('HERTZ')\n"
    variables, files = {} if is_set_by_script else {"HERTZ": "30"}, {"solver.py": reader}
    assert "the variable HERTZ is not sent" in (said := run(tmp_path, script, files, **variables).stderr), said
    for remedy in "env={'HERTZ': '30'}", "initializer=lambda: os.environ.update(HERTZ='30')":
        remedied = f"{script}gridspan.submit = functools.partial(gridspan.submit, {remedy})"
        assert (done := run(tmp_path, remedied, files, **variables)).returncode == 0, done.stderr


@pytest.mark.parametrize(
    "reading",
    [
        "subprocess.check_output('printenv HERTZ || echo 25', shell=True)",
        "os.system('test $HERTZ = 30')",
        "subprocess.run('test $HERTZ = 30', shell=True, env={**os.environ, 'A': 'b'}).returncode",
        "os.getenv('hertz'.upper())",
        "list(futures.ThreadPoolExecutor().map(subprocess.getoutput, ['echo $HERTZ']))",
        "[value for name, value in os.environ.items() if name.startswith('HER')]",
    ],
)
def test_a_variable_that_the_script_has_set_is_refused_however_it_is_read(reading, tmp_path):
    # A local job would inherit the variable, and a node does not.
    script = "import functools, gridspan, os\nfrom solver import look\nos.environ['HERTZ'] = '30'\n"
    script += "def submit(*function, submit=gridspan.submit, **job):\n    os.unsetenv('HERTZ')\n"
    script += "    (future := submit(*function, **job)).result()\n    os.putenv('HERTZ', '30')\n    return future\n"
    files = {"solver.py": f"import os, subprocess\nfrom concurrent import futures\ndef look(): return {reading}"}
    said = run(tmp_path, script + "gridspan.submit = submit", files).stderr
    assert "the variable HERTZ is not sent" in said, said
    for rest in "functools.partial(submit, env={'HERTZ': '30'})", "submit\nlook = lambda: 1":
        assert (done := run(tmp_path, f"{script}gridspan.submit = {rest}", files)).returncode == 0, done.stderr


@pytest.mark.parametrize(
    "script, name",
    [
        ("os.unsetenv('hertz'.upper())\nlook = lambda: subprocess.getoutput('echo ${HERTZ-25}')", "HERTZ"),
        ("del os.environ['HOME']\nlook = lambda: os.getenv('HOME')", "HOME"),
        ("os.environ['GAIN'] = '2'\nos.unsetenv('GAIN')\nlook = lambda: platform.processor()", None),
    ],
    ids=["inherited and named", "removed", "of no concern"],
)
def test_other_variables_that_a_kernel_has_otherwise(script, name, tmp_path):
    done = run(tmp_path, f"import os, platform, subprocess\n{script}", {}, HERTZ="30")
    assert f"the variable {name} is not sent" in done.stderr if name else done.returncode == 0, done.stderr


@pytest.mark.parametrize("parent", ["Enum", "IntEnum", "IntFlag"])
def test_an_enumeration_has_the_program_s_values(parent, tmp_path):
    solver = f"import enum, os\nclass Band(enum.{parent}): TOP = int(os.getenv('HERTZ', 16))\n"
    solver += "def top(band=Band.TOP): return band.value, Band.TOP.value, band is Band['TOP'], list(Band)"
    script = "import os, solver\nos.unsetenv('HERTZ')\nlook = solver.top"
    assert (done := run(tmp_path, script, {"solver.py": solver}, HERTZ="32")).returncode == 0, done.stderr


def test_type_refuses_a_value_that_was_not_sent_and_is_otherwise_itself(tmp_path):
    solver = (
        "import time\nBEGAN = time.perf_counter()\ndef is_float(): return type(BEGAN) is float\n"
        "def others():\n    class Meta(type): pass\n    made = Meta('Made', (), {}), type('Plain', (), {})\n"
        "    return [(type(kind) is type, isinstance(kind, type), type(kind()).__name__) for kind in (*made, int)]"
    )
    for look in "solver.is_float", "lambda: list(map(type, [solver.BEGAN]))":
        said = run(tmp_path, f"import solver\nlook = {look}", {"solver.py": solver}).stderr
        assert "solver.BEGAN differs at every import" in said, said
    assert (done := run(tmp_path, "from solver import others as look", {"solver.py": solver})).returncode == 0, done


# Only a kernel has this option. It stands for a host's name, its cores, or a coin that falls alike elsewhere.
BY_MACHINE = """
import datetime, fractions, numpy, pathlib, sys, types
N = 3 if '-u' in sys.orig_argv else 2
PATHS, NUMBERS, TABLE = [pathlib.Path(f'/home/{N}'), []], [1] * N, dict.fromkeys(range(2000), N)
ARRAY, KEYS = numpy.full(4, N), dict.fromkeys('cba'[-N:])
VIEW = ARRAY[1:]
def gain(mute=None, cores=N, kind=float): return mute is None, kind(cores)
def mixed(into=[], cores=N): return cores
SHAPED, LARGE, SET, PAIR = numpy.ones(N), numpy.full(3 << 20, N), {N}, ([], N)
DATE, THIRD, SPACE, LONGER = datetime.date(2000, 1, N), fractions.Fraction(1, N), types.SimpleNamespace(n=N), ['a'] * N
"""


def test_plain_values_and_arrays_that_a_node_imports_otherwise_become_the_program_s(tmp_path):
    script = "import solver as s\nlook = lambda: (s.N, s.PATHS, s.NUMBERS, s.TABLE, s.ARRAY, s.KEYS, s.VIEW, s.gain())"
    assert (done := run(tmp_path, script, {"solver.py": BY_MACHINE})).returncode == 0, done.stderr


@pytest.mark.parametrize("name", ["mixed", "SHAPED", "LARGE", "SET", "PAIR", "DATE", "THIRD", "SPACE", "LONGER"])
def test_any_other_value_that_a_node_imports_otherwise_is_refused_if_it_is_used(name, tmp_path):
    # The script holds this function itself, and finds the others in the module.
    script = f"import solver\nfrom solver import mixed\nlook = lambda: {'solver.' * (name != 'mixed')}{name}"
    said = run(tmp_path, script, {"solver.py": BY_MACHINE}).stderr
    assert re.search(rf"solver\.{name}\S* differs at every import", said), said


def test_a_value_of_the_script_s_is_named_and_an_initializer_may_make_it(tmp_path):
    script = (
        "import functools, gridspan, sqlite3\ndef connect():\n    global db\n    db = sqlite3.connect(':memory:')\n"
        "connect()\ndef ask(): return db.execute('select 7').fetchone()\nlook = lambda: ask()\n"
    )
    assert "InvalidJob: `db` of ask cannot be sent" in run(tmp_path, script, {}).stderr
    done = run(tmp_path, script + "gridspan.submit = functools.partial(gridspan.submit, initializer=connect)", {})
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


@pytest.mark.parametrize("made", ["sha256()", "shake_128()", "hmac.new(b'', b'', 'sha1')", "compressobj()"])
def test_a_hash_or_a_compressor_is_refused_if_it_was_fed(made, tmp_path):
    files = {"solver.py": f"import hmac\nfrom hashlib import *\nfrom zlib import compressobj\nSTATE = {made}"}
    script = "import solver\nlook = lambda: type(solver.STATE).__name__\n"
    assert run(tmp_path, script, files).returncode == 0
    feed = "(getattr(solver.STATE, 'update', None) or solver.STATE.compress)(b'salt')"
    assert "InvalidJob: solver.STATE" in run(tmp_path, script + feed, files).stderr


@pytest.mark.parametrize("kind", ["BZ2Compressor", "BZ2Decompressor", "LZMACompressor", "LZMADecompressor"])
def test_a_compressor_that_shows_nothing_fails_the_job_that_uses_it(kind, tmp_path):
    files = {
        "solver.py": f"from bz2 import *\nfrom lzma import *\nSTATE = {kind}()\n"
        "def feed(data): return (getattr(STATE, 'compress', None) or STATE.decompress)(data)\n"
        f"HEADER = {b'BZh' if 'BZ2' in kind else bytes([0xFD, 0x37, 0x7A])}\nfeed(HEADER[:1])"
    }
    feeds = "solver.feed(solver.HEADER[1:])"
    uses = f"import solver\nlook = lambda: {feeds}\n"
    for script in uses, uses + feeds:
        assert f"solver.STATE is a {kind}, which cannot be sent" in run(tmp_path, script, files).stderr
    assert run(tmp_path, f"import solver\nlook = lambda: solver.HEADER\n{feeds}", files).returncode == 0


def test_a_connection_with_rows_in_a_temporary_table_is_refused(tmp_path):
    solver = (
        "import sqlite3\nDB = sqlite3.connect(':memory:', isolation_level=None)\n"
        "DB.execute('CREATE TEMP TABLE dead (shot)')"
    )
    script = "import solver\nlook = lambda: solver.DB.execute('SELECT * FROM dead').fetchall()\n"
    assert run(tmp_path, script, {"solver.py": solver}).returncode == 0
    script += "solver.DB.execute('INSERT INTO dead VALUES (2)')"
    assert "InvalidJob: solver.DB" in run(tmp_path, script, {"solver.py": solver}).stderr


def test_a_job_fails_if_it_uses_a_live_object_that_could_not_be_sent(tmp_path):
    script = "import wells\nlog = wells.Log()\nwells.ALL.add(log)\n"
    script += "look = lambda: [hasattr(it, 'lock') for it in wells.ALL]"
    assert "this Log could not be sent" in run(tmp_path, script, {"wells.py": WELLS}).stderr


@pytest.mark.parametrize("database", [":memory:", "wells.db"])
def test_a_kernel_s_own_connection_does_not_stand_in_for_the_program_s(database, tmp_path):
    script = f"import os, solver, sys\nos.chdir(sys.path[0])\nlook = solver.ask\nlook({database!r})\n"
    script += "solver.OWN.connection.execute('create table wells(depth)')"
    assert "solver.OWN.connection has changed" in run(tmp_path, script, {"solver.py": CONNECTING}).stderr


@pytest.mark.parametrize("name", ["lock", "generator", "folder", "library"])
def test_a_cached_result_that_belongs_to_its_process_is_refused(name, tmp_path, monkeypatch):
    made = {"lock": "threading.Lock()", "generator": "numpy.random.default_rng()", "folder": "[tempfile.gettempdir()]"}
    (tmp_path / f"own_{name}.py").write_text(
        "import ctypes, functools, os, tempfile, threading, numpy\n@functools.cache\n"
        f"def get(is_own): return os.getpid(), is_own and {made.get(name, 'ctypes.CDLL(None)')}\n"
        f"def makers(_): return [get(it)[0] == {os.getpid()} for it in (False, True)]"
    )
    monkeypatch.syspath_prepend(tmp_path)
    makers = __import__(f"own_{name}").makers
    makers(None)
    with pytest.raises(gridspan.JobFailed, match=f"own_{name}.get has a cached result that cannot be sent"):
        gridspan.submit(makers, tasks=1, dtype="i4", shape=2, local=True).result()


@pytest.mark.parametrize(
    "steps, asked, is_refused",
    [
        ("solver.table(1); solver.V = 4500", "solver.table(1)", True),
        ("solver.V = 4500; solver.table(1)", "solver.table(1)", True),
        ("solver.table(1); solver.V = 4500", "solver.table(2)", False),
        ("solver.table(1); solver.V = 4500", "(solver.table.cache_clear() or solver.table(1))", False),
        ("solver.table(1); solver.V = 4500", "[solver.table(n) for n in (2, 1)][1]", True),
        ("solver.table(1); solver.V = 4500", "[solver.table(n) for n in (2, 3, 1)][2]", False),
    ],
)
def test_a_call_is_refused_for_as_long_as_its_unsent_result_would_be_cached(steps, asked, is_refused, tmp_path):
    solver = (
        "import functools, os, threading\nV = 1500\nclass Table:\n"
        "    def __init__(self): self.v, self.pid, self.lock = [V], os.getpid(), threading.Lock()\n"
        "@functools.lru_cache(2)\ndef table(n): return Table()"
    )
    done = run(tmp_path, f"import solver\n{steps}\nlook = lambda: {asked}.v", {"solver.py": solver})
    assert ("solver.table has a cached result that cannot be sent" in done.stderr) == is_refused, done.stderr
    assert (done.returncode != 0) == is_refused, done.stderr


@pytest.mark.parametrize("kind", ["Wrapper", "Fault", "Length"])
def test_a_cached_result_that_would_not_load_is_refused(kind, tmp_path, monkeypatch):
    (tmp_path / f"cached_{kind}.py").write_text(
        "import functools\nclass Wrapper:\n    def __init__(self, it, _): self.args = [it]\n"
        "    def __getattr__(self, name): return getattr(self.args, name)\n"
        "class Fault(Exception):\n    def __init__(self, it, _): super().__init__(it)\n"
        "class Length(float):\n    args = [1]\n    def __new__(kind, it, _): return super().__new__(kind, it)\n"
        f"@functools.cache\ndef get(): return {kind}(1, 2)\ndef shot(_): return list(get().args)"
    )
    monkeypatch.syspath_prepend(tmp_path)
    shot = __import__(f"cached_{kind}").shot
    shot(None)
    with pytest.raises(gridspan.JobFailed, match=f"a {kind} cannot be unpickled"):
        gridspan.submit(shot, tasks=1, dtype="i4", shape=1, local=True).result()


def test_a_kernel_does_not_search_its_modules_again_for_each_subclass(tmp_path):
    files = {
        "media.py": "import os\nclass Medium:\n    def __init_subclass__(cls): pass\nclass Counted:\n"
        "    def __reduce__(self):\n        os.environ['READ'] = os.environ.get('READ', '') + '.'\n"
        "        return Counted, ()\nCOUNTED = Counted()"
    }
    script = (
        "import media, os\nfor it in range(20): setattr(media, f'm{it}', type('M', (media.Medium,), {}))\n"
        "kinds = [type('M', (media.Medium,), {}) for it in range(20)]\nme = os.getpid()\n"
        "look = lambda: (len(kinds), media.m0.__name__, os.getpid() == me or len(os.environ['READ']) < 20)"
    )
    done = run(tmp_path, script, files)
    assert done.returncode == 0, done.stderr


def test_a_long_table_is_compared_in_one_piece():
    rows = [(it, "well", (0.5, None)) for it in range(5000)]
    for table in rows, dict(enumerate(rows)), dict.fromkeys(rows):
        assert len(gridspan._graph.Reader(()).open(table)[2]) == 1


def test_a_job_with_an_id_names_the_arrays_that_would_keep_a_retry_from_attaching(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "work.py").write_text("import numpy\nSPACE = numpy.random.rand(4)\ndef shot(_): return [1]")
    with pytest.warns(UserWarning, match="work.SPACE differs at every import and is sent"):
        gridspan.submit(__import__("work").shot, tasks=1, dtype="f8", shape=1, id="work", local=True).result()


def test_a_retry_with_its_values_in_another_order_is_told_why_it_is_another_job():
    def submit(weights):
        return gridspan.submit(lambda _: list(weights.values()), tasks=1, dtype="f8", shape=2, id="order")

    assert submit({"vp": 1, "vs": 2}).result().tolist() == [1, 2]
    with pytest.raises(gridspan.InvalidJob, match="loop over a set"):
        submit({"vs": 2, "vp": 1})


@pytest.mark.parametrize(
    "solver, change",
    [
        ("import numpy\nHELD = numpy.zeros(4)", "solver.HELD[0] = run"),
        ("HELD = dict.fromkeys('abc')", "solver.HELD = dict.fromkeys('abc'[run:] + 'abc'[:run])"),
        ("import functools\n@functools.cache\ndef HELD(hertz): return 1 / hertz", "solver.HELD(run)"),
    ],
    ids=["cells", "keys", "cache"],
)
def test_a_retry_whose_modules_hold_something_else_is_refused_by_name(solver, change, tmp_path, request):
    script = (
        f"import gridspan, os, solver\nrun = int(os.environ['RUN'])\n{change}\nlook = lambda: 1\n"
        "gridspan.submit(lambda _: [solver.HELD is None], tasks=1, dtype='u4', shape=1, "
        f"id={request.node.callspec.id!r}, software=False).result()"
    )
    first, same, other = (run(tmp_path, script, {"solver.py": solver}, RUN=number) for number in "112")
    assert first.returncode == same.returncode == 0, first.stderr + same.stderr
    assert "this job sends solver.HELD" in other.stderr, other.stderr


def test_an_installed_package_s_generator_is_each_kernel_s_own(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "noise.py").write_text("from numpy.random import randn\ndef draw(_): return [randn()]")
    draw = __import__("noise").draw
    draw(None)
    future = gridspan.submit(draw, tasks=1, dtype="f8", shape=1, local=True)
    assert future.result() != draw(None)
