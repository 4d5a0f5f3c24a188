"""What a pickle would approximate, or a node would lack, gives what a direct call gives or is refused by name."""

import os
import random
import tempfile
from pathlib import Path

import pytest
from test_modules import run

ROCKS = """
import enum
class Rock(float, enum.Enum):
    def __new__(cls, code, velocity):
        member = float.__new__(cls, velocity)
        member._value_ = code
        return member
    def __init__(self, code, velocity): self.slowness = 1 / velocity
    WATER = BRINE = 1, 1500.0
    SALT = 2, 4500.0
Mute = enum.IntFlag("Mute", "TOP END")
"""

HEIRS = """
import collections, random
class Bins(collections.Counter):
    def __init__(self, counts=(), width=1):
        super().__init__(counts)
        self.width = width
class Gathers(collections.defaultdict): key = "fldr"
class Noise(random.Random): gain = 1
BINS = Bins("aab")
"""

FILTERS = {
    "flow.py": "class Filter: pass\nclass Shift(Filter): pass\n"
    "def look(): return [kind.__name__ for kind in Filter.__subclasses__()]",
    "extra.py": "import flow\nclass Gain(flow.Filter): pass",
}

# Each makes `x`, and gives an expression that observes it. None changes what a second look would see.
VALUES = {
    "closures that share a variable": (
        "def pair(scale=1):\n    def put(new):\n        nonlocal scale\n        scale = new\n"
        "    return put, lambda: scale\nx = pair()",
        "x[0](5), x[1]()",
    ),
    "a class's order": ("class x:\n    shift = 1\n    gain = 2", "[name for name in vars(x) if name[0] != '_']"),
    "a class's slots": ("class Kind: __slots__ = ('v',)\nx = Kind()\nx.v = 1", "x.v, hasattr(x, '__dict__')"),
    "classes that the standard library builds": (
        "import dataclasses, typing\nclass Pick(typing.NamedTuple): shot: int = 1\n"
        "@dataclasses.dataclass(slots=True, frozen=True)\nclass Grid: size: int = 2\nx = Pick(3), Grid(4)",
        "x, type(x[0])(), type(x[1])()",
    ),
    "a mixin's attribute": (
        "class Base: order = 2\nclass Low(Base): pass\nclass High: order = 8\nclass x(Low, High): order = High.order",
        "x.order",
    ),
    "enumerations": (
        ROCKS + "x = Rock, Mute.TOP | Mute.END",
        "1.0 * x[0](1), x[0].SALT.slowness, list(x[0].__members__), x[1], type(x[1])(3) is x[1], ~type(x[1]).TOP",
    ),
    "heirs of the standard library": (
        HEIRS + "x = Bins('ab', 25), Gathers(list, a=[1]), Noise(1)\nx[1].key, x[2].gain = 'cdp', 3",
        "x[0], x[0].width, x[1], x[1].key, x[2].gain, hash(x[2].getstate()[1])",
    ),
    "a big-endian slice": ("x = numpy.arange(6, dtype='>f4')[::2]", "x.dtype.str, x.tobytes()"),
    "a transposed slice": ("x = numpy.arange(24).reshape(4, 6).copy()[::2, ::2].T", "x.tolist(), x.ravel('K').tolist()"),
    "missing picks": ("x = [1.5, numpy.nan]", "x.count(numpy.nan), x[1] is numpy.nan"),
    "arrays that repeat, skip or reverse their cells": (
        "grid = numpy.arange(24).reshape(4, 6)\nx = [numpy.broadcast_to(numpy.arange(3), (2, 3)), "
        "*numpy.meshgrid([1, 2], [3, 4, 5], copy=False), grid.copy()[::-1, :4].T, grid.astype('>i2')[:, ::-2]]",
        "[(each.ravel('K').tolist(), each.tobytes('A')) for each in x]",
    ),
    "heirs with their own ways to be filled": (
        "import collections\nclass Last(collections.OrderedDict):\n    def __setitem__(self, key, value):\n"
        "        super().__setitem__(key, value * self.gain)\nclass Bag(collections.OrderedDict): pass\n"
        "x = Last(), Bag()\nx[0].gain, x[1].__dict__ = 2, x[1]\nx[0]['a'] = x[1]['a'] = 1",
        "x[0], x[1].update(a=5), x[1].a",
    ),
    "a number that stands for no data": ("NONE = float('-999.25')\nx = lambda pick=NONE: pick is NONE", "x()"),
    "a set that has lost members": ("x = set(range(0, 900, 8))\nx -= set(range(0, 900, 24))\nx |= {1 << 20}", "list(x)"),
    "an object whose class rescales what is set": (
        "class Depth:\n    __slots__ = ('v',)\n"
        "    def __setattr__(self, name, feet): object.__setattr__(self, name, feet * 0.3)\nx = Depth()\nx.v = 10",
        "x.v",
    ),
    "a record": ("rows = numpy.zeros(3, 'i4,f4')\nx = rows, rows[1]", "x[0]['f0'].fill(7), x[1].tolist()"),
    "memory with a format": ("x = memoryview(numpy.ones(2, 'f4').tobytes()).cast('f')", "x.tolist(), x.readonly"),
    "memory that can be written": ("raw = bytearray(2)\nx = raw, memoryview(raw)", "x[0].__setitem__(0, 7), x[1][0]"),
    "views of a dictionary": (
        "table = {'order': 2}\nx = table, types.MappingProxyType(table), table.values()",
        "x[0].update(order=8), x[1]['order'], x[2]",
    ),
}


def maker(name, making):
    return f"def {name}():\n" + "".join(f"    {line}\n" for line in making.splitlines()) + "    return x\n"


@pytest.mark.parametrize("name", VALUES)
def test_a_value_of_the_script_s(name, tmp_path):
    making, seen = VALUES[name]
    done = run(tmp_path, f"import numpy, types\n{making}\nlook = lambda: ({seen})", {})
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("seed", range(int(os.environ.get("GRIDSPAN_PROGRAMS", "8"))))
def test_generated_values_are_exact_wherever_they_are_made_and_kept_and_none_is_refused(seed, tmp_path):
    rng = random.Random(seed)
    script, module, looks = "import numpy, solver, types\n", "import numpy, types\nKEPT = {}\n", []
    for number, (making, seen) in enumerate(rng.sample(list(VALUES.values()), 5)):
        if rng.random() < 0.5:
            script, made = script + maker(f"make{number}", making), f"make{number}()"
        else:
            module, made = module + maker(f"make{number}", making), f"solver.make{number}()"
        keep, find = rng.choice(
            [
                ("v# = {}", "v#"),
                ("v# = [{{'in': ({},)}}]", "v#[0]['in'][0]"),
                ("v# = (lambda held: lambda: held)({})", "v#()"),
                ("solver.v# = {}", "solver.v#"),
                ("solver.KEPT[#] = v# = {}", "solver.KEPT[#] is v# and v#"),
            ]
        )
        script += keep.replace("#", str(number)).format(made) + "\n"
        looks.append(f"(lambda x: ({seen}))({find.replace('#', str(number))})")
    done = run(tmp_path, f"{script}look = lambda: [{', '.join(looks)}]", {"solver.py": module})
    assert done.returncode == 0, done.stderr


PACKAGE = {
    "model/__init__.py": "import glob, os, pathlib\nHERE = pathlib.Path(__file__).parent",
    "model/water.txt": "1",
    "model/salt.bin": "0" * (2 << 20),
    "model/.settings": "",
}
CONFIGURABLE = """
import types
_settings, _halo, _loaded, _count, _tables = {"order": 2}, 1, False, 0, set()
options, modes = types.SimpleNamespace(cells=float), {"safe-math": False}
def reset():
    for name in modes: modes[name] = False
def configure(**settings): _settings.update(settings)
def use(halo):
    global _halo
    _halo = int(halo)
def load():
    global _loaded
    if not _loaded: _tables.add(7)
    _loaded = True
def number():
    global _count
    _count += 1
    _tables.add(7 * _count)
def describe(): return load(), _settings, _halo, options, modes, _tables
"""
BESIDE = {"solver.py": "import pathlib\nDATA = pathlib.Path(__file__).parent / 'statics'", "statics/a.txt": "5"}
OPTIONAL = {
    "solver.py": "import pathlib\nHERE = pathlib.Path(__file__).parent\n"
    "def has_a(): return (HERE / 'statics' / 'a.txt').exists()\ndef has_b(): return (HERE / 'statics' / 'b.txt').exists()",
    "statics/a.txt": "5",
}
LOADED = {
    "solver.py": "import numpy, pathlib\ndef look():\n"
    "    try: return numpy.loadtxt(pathlib.Path(__file__).with_name('gains.txt'))\n    except OSError: return 1"
}
# A local job would inherit the variable, and a node does not.
UNSET = "import os\nos.unsetenv('fwi_order'.upper())\n"

# A script, its files, and the words of its refusal.
PROGRAMS = {
    "NumPy's generator": ("from numpy.random import randn, seed\nlook = lambda: (seed(3), randn())", {}, None),
    "Python's generator": ("import random\nfrom random import gauss\nlook = lambda: (random.seed(3), gauss(0, 1))", {}, None),
    "a generator that the script has seeded": ("from numpy.random import *\nseed(1)\nlook = lambda: randn()", {}, None),
    **{
        f"a generator that a package has given {start}, after {draws} draws": (
            f"import toolkit\nfrom random import random\ntoolkit.fix({start})\n[random() for _ in range({draws})]\n"
            "look = lambda: random()",
            {"site-packages/toolkit.py": "import random\ndef fix(start): random.seed(start)"},
            None,
        )
        for start, draws in [("7", 0), ("'line 12'", 100_000)]
    },
    "a module that opens a log and shared memory": (
        "import os, solver\nlook = lambda: solver.V\nos.remove(solver.LOG)",
        {
            "solver.py": f"import logging, multiprocessing\nV, LOG = 1, '/tmp/gridspan-test-{os.getpid()}.log'\n"
            "logging.basicConfig(filename=LOG)\nmultiprocessing.Value('i')"
        },
        None,
    ),
    "an optional file that the user lacks too": (
        "from solver import look",
        {"solver.py": "import pathlib\ndef look(): return (pathlib.Path(__file__).parent / 'override.cfg').exists()"},
        None,
    ),
    "an optional file in a folder": ("import solver\nlook = solver.has_a", OPTIONAL, "statics/a.txt, which"),
    "an optional file above a package": (
        "import sys\nsys.path.insert(0, sys.path[0] + '/src')\nfrom solver import look",
        {"src/solver.py": "import pathlib\ndef look(): return (pathlib.Path(__file__).parents[1] / 'gain').exists()", "gain": ""},
        "../gain, which",
    ),
    "an optional file that a package opens": ("from solver import look", {**LOADED, "gains.txt": "2"}, "gains.txt, which"),
    **{
        f"an optional file that {who}": (
            "from solver import look",
            {
                "solver.py": "import ctypes, os, rocks, sqlite3\nHERE = os.path.dirname(__file__)\ndef look():\n"
                f"    path = os.path.join(HERE, 'gains.txt')\n    try: return bool({call})\n    except Exception: return False",
                "site-packages/rocks.py": "import ctypes, os\nfrom os import fsencode\n"
                "def load(paths): return [open(path) for path in paths]\n"
                "def loader(folder): return lambda name: open(os.path.join(folder, name))\n"
                "def compiled(path): return ctypes.CDLL(None).access(fsencode(path), 0) == 0",
                **files,
            },
            "gains.txt, which" if files else None,
        )
        for way, call in [
            ("a package is given in a list", "rocks.load([path])"),
            ("a package finds in its folder", "rocks.loader(HERE)('gains.txt')"),
            ("a package gives to compiled code", "rocks.compiled(path)"),
            ("SQLite opens", "sqlite3.connect(f'file:{path}?mode=ro', uri=True)"),
        ]
        for who, files in [(way, {"gains.txt": ""}), (f"{way}, and the user lacks", {})]
    },
    "a warning in a module that the function is the first to import": (
        "def look():\n    try: import tables\n    except UserWarning: return 1",
        {"tables.py": "import warnings\nwarnings.warn('overflow')"},
        None,
    ),
    "an optional file that a package does not find": ("from solver import look", LOADED, None),
    "an optional file that a package does not find, with another handler": (
        "from solver import look",
        {"solver.py": LOADED["solver.py"].replace("OSError", "IOError")},
        None,
    ),
    "an optional file that a package does not find, with a handler of everything": (
        "from solver import look",
        {"solver.py": LOADED["solver.py"].replace(" OSError", "")},
        None,
    ),
    "variables that are filtered beside a keyword that is part of a name": (
        UNSET + "def look(): return bool(dict(order={name: value for name, value in os.environ.items() if '?' not in value}))",
        {},
        None,
    ),
    "an optional library that a package does not find": (
        "from solver import look",
        {
            "solver.py": "import numpy.ctypeslib, os\ndef look():\n"
            "    try: return numpy.ctypeslib.load_library('libfast', os.path.dirname(__file__))\n    except OSError: return 1"
        },
        None,
    ),
    "an import that warned before warnings were errors": (
        "import rocks\ndel rocks\ndef look():\n    import rocks\n    return rocks.V",
        {"site-packages/rocks.py": "import warnings\nwarnings.warn('old')\nV = 1"},
        None,
    ),
    "an optional module that is sought by its name": (
        "import importlib.util, solver\nlook = lambda: (solver.gain(), bool(importlib.util.find_spec('other')))",
        {
            "solver.py": "import importlib\ndef gain():\n    try: return importlib.import_module('local').GAIN\n"
            "    except ImportError: return 1",
            "local.py": "GAIN = 2",
            "other.py": "",
        },
        None,
    ),
    "a warning that is an error, and one that is ignored": (
        "import gridspan, warnings\nclass Gap(UserWarning): pass\nuse = warnings.simplefilter\n"
        "warnings.simplefilter = lambda *given: (use(*given), use('ignore', Gap))\n"
        "def raises(kind):\n    try: __import__('warnings').warn('gap', kind)\n    except kind: return True\n"
        "look = lambda: (raises(UserWarning), raises(Gap))",
        {},
        None,
    ),
    "a setting of a package that only another uses": (
        "import functools, gridspan, os, rocks, waves\nrocks.configure(order=8)\nlook = lambda: waves.solve()\n"
        "gridspan.submit = functools.partial(gridspan.submit, env={'PYTHONPATH': os.environ['PYTHONPATH']})",
        {
            "site-packages/rocks.py": CONFIGURABLE,
            "site-packages/grids.py": "from rocks import describe",
            "site-packages/waves.py": "import grids\ndef solve(): return grids.describe()",
        },
        None,
    ),
    "an optional file that a folder lacks": ("import solver\nlook = solver.has_b", OPTIONAL, None),
    "variables that are picked from a listing": (
        UNSET + "look = lambda: [int(value) for name, value in os.environ.items() if name.startswith('FWI')]",
        {},
        "FWI_ORDER is not sent",
    ),
    **{
        f"variables that are picked by {test}": (
            UNSET + f"import fnmatch, re\nlook = lambda: [int(value) for name, value in os.environ.items() if {test}]",
            {},
            "FWI_ORDER is not sent",
        )
        for test in ["'i_ord' in name.lower()", "re.match('(?i)fwi_.+', name)", "fnmatch.fnmatch(name.lower(), 'fwi*der')"]
    },
    "variables that another function picks": (
        UNSET + "def is_ours(name): return 'i_ord' in name.lower()\n"
        "look = lambda: [int(value) for name, value in os.environ.items() if is_ours(name)]",
        {},
        "FWI_ORDER is not sent",
    ),
    "an inherited variable that bears a package's name": (
        UNSET + "from fwi import look",
        {"site-packages/fwi.py": "import os\n_ORDER = os.getenv('FWI_ORDER')\ndef look(): return _ORDER"},
        "FWI_ORDER is not sent",
    ),
    "such a variable, which the package does not read": (
        UNSET + "from fwi import look",
        {"site-packages/fwi.py": "import os\n_ALL = os.environ.copy()\ndef look(): return os.getenv('FWI_STEPS')"},
        None,
    ),
    "a table of settings that a package makes at its first use": (
        "import rocks\nrocks.settings().update(order=8), rocks.prepared()\nlook = lambda: rocks.describe()",
        {
            "site-packages/rocks.py": "import threading\n_local, _weights, _prepared = threading.local(), set(), None\n"
            "def settings():\n    if not hasattr(_local, 'table'): _local.table = {'order': 2}\n    return _local.table\n"
            "def prepared():\n    global _prepared\n    if not _prepared: _prepared = {'order': 2}; _weights.add(1)\n"
            "def describe(): return settings(), prepared(), _weights"
        },
        None,
    ),
    "a table of state that a package makes at its first use": (
        "import rocks\nloaded = rocks.load()\nlook = lambda: rocks.load()",
        {
            "site-packages/rocks.py": "_table, _weights = None, set()\ndef _state():\n    global _table\n"
            "    if _table is None: _table = {'loaded': False}\n    return _table\n"
            "def load():\n    if not _state()['loaded']: _weights.add(1)\n    _state()['loaded'] = True\n    return _weights"
        },
        None,
    ),
    "a variable that names a package's settings": (
        "import os\nos.environ['ROCKS_CONFIG_DIR'] = '/a'\nos.unsetenv('ROCKS_CONFIG_DIR')\nfrom rocks import look",
        {"site-packages/rocks.py": "import os\ndef look(): return os.getenv('ROCKS_CONFIG_DIR')"},
        "ROCKS_CONFIG_DIR is not sent",
    ),
    "variables that are saved and put back": (
        UNSET + "def look():\n    old = {name: str(value) for name, value in os.environ.items()}\n"
        "    return os.environ.update(old)",
        {},
        None,
    ),
    "a named variable that is saved and put back": (
        UNSET + "look = lambda: (os.environ.update(dict(os.environ)), 'FWI_ORDER')",
        {},
        None,
    ),
    "the decimal context": (
        "import decimal\ncontext = decimal.getcontext()\nlook = lambda: (setattr(context, 'prec', 3), decimal.Decimal(1) / 3)",
        {},
        None,
    ),
    "the modes of decimal and NumPy": (
        "import decimal, numpy\ndecimal.getcontext().prec = 3\nnumpy.seterr(divide='raise')\n"
        "numpy.set_printoptions(precision=2)\nlook = lambda: (decimal.Decimal(1) / 3, numpy.geterr(), numpy.ones(1) / 3)",
        {},
        None,
    ),
    "a precision for every thread": (
        "import decimal\ndecimal.DefaultContext.prec = 3\nlook = lambda: decimal.Decimal(1) / 3",
        {},
        None,
    ),
    "the settings of an installed package": (
        "import numpy, rocks\nrocks.configure(order=8, taper='cos'), rocks.use(3), rocks.load(), rocks.number()\n"
        "rocks.options.cells, rocks.modes['safe-math'] = numpy.float64, True\nloaded = count = 0\nlook = lambda: rocks.describe()",
        {"site-packages/rocks.py": CONFIGURABLE},
        None,
    ),
    "a package that notes what it has prepared": (
        "import rocks\norder = 8\nrocks.prepare(order)\nlook = lambda: (rocks.prepare(order), rocks.weights)",
        {
            "site-packages/rocks.py": "_order = weights = None\ndef prepare(order):\n    global _order, weights\n"
            "    if order != _order:\n        _order = order\n        weights = range(order)"
        },
        None,
    ),
    "variables that are filtered by their values": (
        UNSET + "look = lambda: bool({name: value for name, value in os.environ.items() if value})",
        {},
        None,
    ),
    "a cached call that has set up an installed package": (
        "import common\ncommon.set_up()\nlook = lambda: (common.set_up(), common.rocks.describe())",
        {
            "site-packages/rocks.py": CONFIGURABLE,
            "common.py": "import functools, rocks\n@functools.cache\ndef set_up(): return [rocks.configure(order=8)]",
        },
        None,
    ),
    "a module's names for a number and a string": (
        "import solver\nheld = solver.NONE, solver.FAST\nlook = lambda: (held[0] is solver.NONE, held[1] is solver.FAST)",
        {"solver.py": "NONE, FAST = -999.25, 'fast'"},
        None,
    ),
    "the time of a module's import": (
        "from solver import look",
        {"solver.py": "import time\nSEED, BEGAN = time.time_ns(), time.time()\nlook = lambda seed=SEED: (seed is SEED, BEGAN)"},
        None,
    ),
    "a pattern for a value that is not sent": (
        "from solver import look",
        {"solver.py": "import os\nIDS = 0, os.getpid()\ndef look():\n    match IDS:\n        case [_, _]: return 1"},
        "solver.IDS differs at every import",
    ),
    "an installed package's table": (
        "from rocks import SPEEDS, speeds\nSPEEDS['salt'] = 4500\nlook = lambda: (SPEEDS.update(water=1480), speeds())",
        {"site-packages/rocks.py": "SPEEDS = {'water': 1500}\ndef speeds(): return SPEEDS"},
        None,
    ),
    "a package on PYTHONPATH that only another imports": (
        "import rocks\nlook = lambda: rocks.version()\nlook()",
        {
            "site-packages/rocks.py": "def version(): return __import__('tqdm').__version__",
            "site-packages/tqdm/__init__.py": "__version__ = '99'",
        },
        None,
    ),
    "a module that is linked into site-packages": (
        "import os, sys\nos.symlink(sys.path[0] + '/src/solver.py', sys.path[1] + '/solver.py')\n"
        "sys.path_importer_cache.clear()\nimport solver\nsolver.STEPS['dt'] = 4\nlook = lambda: solver.STEPS",
        {"src/solver.py": "STEPS = {'dt': 1}", "site-packages/other.py": ""},
        None,
    ),
    "a module's heir that was changed": (
        "import bins\nbins.BINS.width = 25\nlook = lambda: (bins.BINS, bins.BINS.width)",
        {"bins.py": HEIRS},
        None,
    ),
    "an open text file": (
        "import sys\npicks = open(sys.path[0] + '/picks')\npicks.readline()\nlook = lambda: picks.read()",
        {"picks": "velocity\r\n1500\r\n"},
        None,
    ),
    "the time zone": (
        "import os, time\nos.environ['TZ'] = 'CET-1'\ntime.tzset()\nos.unsetenv('TZ')\nlook = lambda: time.timezone",
        {},
        None,
    ),
    "subclasses": ("import flow\nclass Mute(flow.Filter): pass\nimport extra\nlook = flow.look", FILTERS, None),
    "a global by its name": ("def gain(): return 3\nlook = lambda: globals().get('gain', int)()", {}, "`gain` is looked up"),
    "a global that the script lacks": ("look = lambda: globals().get('gain', 1)", {}, None),
    "a global of __main__": (
        "GAIN = 3\nfrom solver import look",
        {"solver.py": "def look():\n    import __main__\n    return getattr(__main__, 'GAIN', 1)"},
        "`GAIN` is looked up",
    ),
    "a global of __main__, which a module holds": (
        "GAIN = 3\nfrom solver import look",
        {"solver.py": "import __main__\ndef look(): return getattr(__main__, 'LACKING', 1), getattr(__main__, 'GAIN', 1)"},
        "`GAIN` is looked up",
    ),
    "a refused import that is caught": (
        "import statics\ndef look():\n    try: from statics import SHIFT\n    except Exception: SHIFT = 0\n    return SHIFT",
        {"statics.py": "with open(__file__ + '.txt') as file: SHIFT = file.read()", "statics.py.txt": "12"},
        "`statics` cannot be imported",
    ),
    "a folder beside a module": ("import solver\nlook = lambda: len([*solver.DATA.glob('*')])", BESIDE, "statics, which"),
    "a test for a file beside a module": ("import solver\nlook = lambda: solver.DATA.exists()", BESIDE, "statics, which"),
    "a path beside a module that is not used": ("import solver\nlook = lambda: solver.DATA.resolve().name", BESIDE, None),
    "a package's large table": ("import model\nlook = lambda: len([*model.HERE.glob('*.bin')])", PACKAGE, "salt.bin is not"),
    "a package's listing": ("import model\nlook = lambda: model.os.listdir(model.HERE)", PACKAGE, "salt.bin is not"),
    "a package's hidden file": ("import model\nlook = lambda: (model.HERE / '.settings').exists()", PACKAGE, ".settings, which"),
    "a package's small tables": (
        "import model\nlook = lambda: ([file.name for file in model.HERE.glob('*.txt')], "
        "len(model.glob.glob(f'{model.HERE}/*.txt')), (model.HERE / 'other').exists())",
        PACKAGE,
        None,
    ),
    "a variable with a computed name": (
        UNSET + "def look(name='order'): return os.environ.get(f'FWI_{name.upper()}', 2)",
        {},
        "FWI_ORDER is not sent",
    ),
    "an unset variable with a computed name": (UNSET + "def look(name='X'): return os.getenv(f'FWI_{name}', 2)", {}, None),
    "a variable in a copy": (UNSET + "look = lambda: int({'FWI_ORDER': 2, **os.environ}['FWI_ORDER'])", {}, "FWI_ORDER is not"),
    "a copy of the variables for a process": (
        UNSET + "import subprocess\nlook = lambda: subprocess.check_output('echo $A', shell=True, env=dict(os.environ, A='b'))",
        {},
        None,
    ),
    "a variable that the script sets for an installed package": (
        "import os\nos.environ['STENCIL'] = '8'\nos.unsetenv('STENCIL')\nimport rocks\nlook = lambda: rocks.order()",
        {"site-packages/rocks.py": "import os\n_ORDER = os.getenv('STENCIL')\ndef order(): return _ORDER"},
        "STENCIL is not sent",
    ),
    "a variable that an installed package picks from a listing": (
        "import fwi\nlook = lambda: fwi.order()",
        {"site-packages/fwi.py": "import os\norder = lambda: [int(it) for key, it in os.environ.items() if key[:4] == 'FWI_']"},
        "FWI_ORDER is not sent",
    ),
    "a variable that an installed package sets for itself": (
        "import os, rocks\nos.unsetenv('stencil'.upper())\nlook = lambda: rocks.order()",
        {"site-packages/rocks.py": "import os\nos.environ.setdefault('STENCIL', '2')\norder = lambda: os.getenv('STENCIL')"},
        None,
    ),
}


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_program(name, tmp_path):
    script, files, refusal = PROGRAMS[name]
    script += "\nimport os\ndel os.environ['PYTHONPATH']"
    done = run(tmp_path, script, files, PYTHONPATH=str(tmp_path / "site-packages"), FWI_ORDER="8")
    assert refusal in done.stderr if refusal else done.returncode == 0, done.stderr


def test_a_global_that_numba_has_frozen_is_refused_once_it_has_changed(tmp_path):
    pytest.importorskip("numba")
    script = "import numba, numpy\nDT = 1.0\nstep = numba.njit(lambda: DT)\nstep()\nDT = 3.0\nlook = lambda: step()\n"
    assert "`DT` has changed since Numba compiled" in run(tmp_path, script, {}).stderr
    script += "step.recompile()\ntotal = numba.njit(parallel=True)(lambda: numpy.ones(2).sum())\ntotal()\n"
    script += "from helper import dt\ninlining = numba.njit(lambda: dt())\ninlining()\n"
    files = {"helper.py": "import numba\nDT = 2.0\n@numba.njit(inline='always')\ndef dt(): return DT"}
    assert (done := run(tmp_path, script + "look = lambda: (step(), total(), inlining())", files)).returncode == 0, done.stderr


@pytest.mark.parametrize("kind", ["f8", "i8"])
def test_cells_that_numba_has_frozen_are_refused_once_they_have_changed(kind, tmp_path):
    pytest.importorskip("numba")
    script = f"import numba, numpy\nGAINS = numpy.full(2, 77, '{kind}')\ngain = numba.njit(lambda: GAINS[0])\ngain()\n"
    assert (done := run(tmp_path, f"{script}GAINS[1] = 33\nlook = lambda: gain()", {})).returncode == 0, done.stderr
    assert "`GAINS` has changed" in run(tmp_path, f"{script}GAINS[0] = 33\nlook = lambda: gain()", {}).stderr


@pytest.mark.parametrize(
    "made",
    [
        "numba.njit(parallel=True)(lambda n: (numpy.ones(int(n)) * GAINS).sum())",
        "numba.njit(lambda n: sum([GAINS[place] for place in range(int(n))]))",
        "numba.njit(lambda n: PAIR[0][0])",
        "numba.vectorize(['f8(f8)'])(lambda n: GAINS[0])",
    ],
)
def test_so_are_those_of_a_parallel_loop_a_comprehension_a_tuple_and_a_ufunc(made, tmp_path):
    pytest.importorskip("numba")
    script = f"import numba, numpy\nGAINS = numpy.ones(2)\nPAIR = GAINS, GAINS\ngain = {made}\ngain(2.0)\n"
    script += "look = lambda: float(gain(2.0))\n"
    assert run(tmp_path, script, {}).returncode == 0
    assert "has changed since Numba compiled" in run(tmp_path, script + "GAINS[0] = 3\n", {}).stderr


def test_a_script_with_functions_of_numba_s_attaches_when_it_is_run_again(tmp_path):
    pytest.importorskip("numba")
    script = (
        "import gridspan, numba\n@numba.njit\ndef fall(n): return 1 if n < 2 else n * fall(n - 1)\n"
        "@numba.njit('i8(i8)')\ndef twice(n): return 2 * fall(n)\nlook = int\n"
        "assert gridspan.submit(lambda _: [twice(3)], tasks=1, dtype='i8', shape=1, id='numba', software=False).result() == 12"
    )
    for _ in range(2):
        assert (done := run(tmp_path, script, {})).returncode == 0, done.stderr


@pytest.mark.parametrize(
    "start",
    [
        "shutil.rmtree(RUN, ignore_errors=True); RUN.mkdir(); (RUN / 'misfit').write_text('')",
        "RUN.mkdir(exist_ok=True)\nwith contextlib.suppress(OSError): os.remove(RUN / 'misfit')",
        "RUN.mkdir(exist_ok=True); logging.basicConfig(filename=RUN / 'misfit', filemode='w')",
    ],
    ids=["emptied", "removed", "logged"],
)
def test_a_submission_spares_the_files_that_a_module_prepares_as_it_is_imported(start, tmp_path):
    project = f"import contextlib, logging, os, pathlib, shutil\nRUN = pathlib.Path.home() / 'run'\n{start}\n"
    script = (
        "import gridspan, project\n(project.RUN / 'misfit').write_text('work')\n"
        "assert gridspan.submit(project.shot, tasks=1, dtype='i8', shape=1, software=False).result() == 1\nexit()"
    )
    done = run(tmp_path, script, {"project.py": project + "def shot(_): return [1]"}, HOME=str(tmp_path))
    assert done.returncode == 0, done.stderr
    assert (tmp_path / "run/misfit").read_text() == "work"


@pytest.mark.parametrize("line", ["FORMAT = 'mseed'", "FORMAT = 'mseed', random()", "import numpy; numpy.random.seed(1)"])
def test_kernels_do_not_share_the_numbers_of_a_generator_that_was_given_none_to_start_from(line, tmp_path):
    script = f"from random import random\n{line}\nlook = lambda: random()"
    assert "and the call" in run(tmp_path, script, {}).stderr


COMPILED_WIPES = ["ctypes.CDLL(None).fopen(b{!r}, b'w')", "ctypes.CDLL(None).system(b'rm {0}; touch {0}')"]
COMPILED_WIPES += ["ctypes.CDLL(None).system(b'draft=$(mktemp {0}.XXXX) && mv $draft {0}')"]


@pytest.mark.parametrize("wipe", ["os.truncate({!r}, 0)", "os.system(': > {}')", "os.popen(': > {}').read()", *COMPILED_WIPES])
def test_a_local_kernel_s_import_spares_the_user_s_files(wipe, tmp_path):
    # Local kernels have a /tmp of their own.
    with tempfile.NamedTemporaryFile(dir=Path.home()) as log:
        project = f"import contextlib, ctypes, os\nwith contextlib.suppress(OSError): {wipe.format(log.name)}"
        script = f"import pathlib, project\npathlib.Path({log.name!r}).write_text('work')\nlook = lambda: bool(project)"
        done = run(tmp_path, script, {"project.py": project})
        assert (done.returncode, Path(log.name).read_text()) == (0, "work"), done.stderr


@pytest.mark.parametrize("wipe", COMPILED_WIPES)
def test_compiled_code_spares_the_user_s_files_without_landlock(wipe, tmp_path):
    no_landlock = "import gridspan._read_only\ngridspan._read_only._rights = lambda: 0"
    with tempfile.NamedTemporaryFile(dir=Path.home()) as log:
        files = {"project.py": f"import ctypes\n{wipe.format(log.name)}", "site/sitecustomize.py": no_landlock}
        script = (
            f"import gridspan, pathlib, project\npathlib.Path({log.name!r}).write_text('work')\nlook = lambda: bool(project)\n"
            "assert gridspan.submit(lambda _: [look()], tasks=1, dtype='i8', shape=1, software=False).result() == 1"
        )
        done = run(tmp_path, script, files, PYTHONPATH=str(tmp_path / "site"))
        assert Path(log.name).read_text() == "work"
        assert f"compiled code opens {Path.home().resolve()}" in done.stderr


def test_a_method_named_eval_does_not_tie_a_job_to_the_script_s_names(tmp_path):
    script = "import gridspan\nlook = int\ndef shot(chunk): return [chunk.number and chunk.eval().modules()]\n"
    submit = "gridspan.submit(shot, tasks=1, dtype='i8', shape=1, id='method', software=False).result()"
    done = run(tmp_path, f"{script}first = {submit}\n{submit}", {})
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize(("function", "argument"), [("fspath", "a"), ("stat", "."), ("system", "true")])
def test_a_kernel_can_hand_a_function_of_os_that_is_watched_to_a_pool_of_processes(function, argument, tmp_path):
    survey = (
        "import multiprocessing, os\nNAME = os.path.basename(__file__)\ndef look():\n"
        f"    with multiprocessing.Pool(1) as pool: return len(pool.map(os.{function}, [{argument!r}]))"
    )
    done = run(tmp_path, "from survey import look", {"survey.py": survey})
    assert done.returncode == 0, done.stderr
