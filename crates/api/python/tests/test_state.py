"""Every kind of state, wherever a module keeps it, gives what a direct call gives or is refused by name.

Each kind is tried in one place, or with GRIDSPAN_EVERY_PLACE=1 in all.
"""

import json
import os
import subprocess
import sys
from typing import NamedTuple

import pytest


class Kind(NamedTuple):
    make: str
    change: str
    read: str
    refused: str = "never"
    """Or `changed`, once it has been, or `always`."""


KINDS = {
    "list": Kind("[1]", "x.append(2)", "x"),
    "dictionary": Kind("{'a': 1, 'b': 2}", "x['a'] = x.pop('a')", "x"),
    "set": Kind("{1}", "x.add(2)", "x"),
    "bytes": Kind("bytearray(b'a')", "x.extend(b'b')", "x"),
    "array": Kind("numpy.zeros(2)", "x[1] = 5", "x.tolist()"),
    "random array": Kind("numpy.random.default_rng().random(2)", "x[1] = 5", "x.tolist()"),
    "queue": Kind("queue.Queue()", "x.put(1)", "list(x.queue)"),
    "counter": Kind("collections.Counter('a')", "x.update('b')", "x"),
    "iterator": Kind("iter([1, 2])", "next(x)", "list(x)"),
    "text in memory": Kind("io.StringIO('ab')", "x.read(1)", "x.read()"),
    "seeded generator": Kind("numpy.random.default_rng(1)", "x.random()", "x.random()"),
    "weak dictionary of classes": Kind("weakref.WeakKeyDictionary()", "x[int] = 1", "dict(x)"),
    "weak set in a pair": Kind("{(1, 2): weakref.WeakSet()}", "x[1, 2].add(int)", "list(x[1, 2])"),
    "dispatcher": Kind("functools.singledispatch(lambda _: 1)", "x(1), x.register(int, lambda _: 2)", "x(1)"),
    "cache": Kind("functools.cache(lambda: [1])", "x().append(2)", "x()"),
    "cached answer of none": Kind("functools.cache(lambda key: os.environ.get(key))", "x('ABSENT')", "x('ABSENT')"),
    "time in a default": Kind("lambda when=datetime.datetime.now().isoformat(): when", "pass", "x()"),
    "time": Kind("datetime.datetime.now()", "pass", "x"),
    "file being read": Kind("open(os.__file__, 'rb')", "x.read(9)", "x.read(9)"),
    "compressed log": Kind("lzma.open(os.devnull, 'wb')", "x.write(b'a')", "x.write(b'ab')"),
    "layout": Kind("struct.Struct('<i')", "x.pack(1)", "x.pack(2)"),
    "lock": Kind("threading.Lock()", "x.acquire()", "x.locked()", "changed"),
    "decoder": Kind("codecs.getincrementaldecoder('shift_jis')()", "x.decode(b'\\x82')", "x.getstate()", "changed"),
    "hash": Kind("hashlib.sha256()", "x.update(b'a')", "x.hexdigest()", "changed"),
    "compressor": Kind("zlib.compressobj()", "x.compress(b'a')", "x.flush()", "changed"),
    "mapping": Kind("mmap.mmap(-1, 2)", "x.seek(1)", "x.read()", "changed"),
    "generator function": Kind("(n for n in [0] for n in range(3))", "next(x)", "list(x)", "changed"),
    "database": Kind(
        "sqlite3.connect(':memory:')",
        "x.execute('create table wells(depth)')",
        "x.execute('select name from sqlite_master').fetchall()",
        "changed",
    ),
    "cached lock": Kind("functools.cache(lambda: [1, threading.Lock()])", "x()[0] = 2", "x()[0]", "changed"),
    "cached set-up": Kind(
        "functools.cache(lambda: setattr(decimal.getcontext(), 'prec', 5))",
        "x()",
        "x(), decimal.getcontext().prec",
        "changed",
    ),
    "decompressor": Kind("zlib.decompressobj()", "x.decompress(b'x')", "x.decompress(b'\\x9c')", "always"),
    "hidden compressor": Kind("bz2.BZ2Compressor()", "x.compress(b'a')", "x.flush()", "always"),
    "method of a hidden object": Kind("lzma.LZMACompressor().flush", "x.__self__.compress(b'a')", "x()", "always"),
    "temporary file": Kind("tempfile.TemporaryFile()", "x.write(b'a')", "x.seek(0), x.read()", "always"),
    "unseeded generator": Kind("random.Random()", "x.seed(1)", "type(x.random())", "always"),
    "process id": Kind("{'id': os.getpid()}", "x['id'] = 5", "x['id'] == 5", "always"),
}

# Each defines `get`, and `renew`, which makes the value again.
PLACES = {
    "global": "HELD = make()\ndef get(): return HELD\ndef renew():\n    global HELD\n    HELD = make()",
    "item": "HELD = {'a': make()}\ndef get(): return HELD['a']\ndef renew(): HELD['a'] = make()",
    "member": "HELD = [0, make()]\ndef get(): return HELD[1]\ndef renew(): HELD[1] = make()",
    "tuple": "HELD = 0, make()\ndef get(): return HELD[1]\ndef renew():\n    global HELD\n    HELD = 0, make()",
    "attribute": "class Box: pass\nHELD = Box()\ndef get(): return HELD.x\ndef renew(): HELD.x = make()\nrenew()",
    "class": "class HELD: x = [make()]\ndef get(): return HELD.x[0]\ndef renew(): HELD.x = [make()]",
    "default": "def HELD(x=make()): return x\ndef get(): return HELD()\ndef renew(): HELD.__defaults__ = (make(),)",
    "closure": "HELD = (lambda x: lambda: x)(make())\ndef get(): return HELD()\n"
    "def renew(): HELD.__closure__[0].cell_contents = make()",
}

IMPORTS = (
    "import bz2, codecs, collections, datetime, decimal, functools, hashlib, io, lzma, mmap, os, queue, random\n"
    "import sqlite3, struct, tempfile, threading, weakref, zlib, numpy\n"
)

SCRIPT = """
import json, sys, gridspan, solver
def job(**options):
    try:
        look = lambda _: repr(solver.read(solver.get())).encode()
        future = gridspan.submit(look, tasks=1, dtype="u1", reduce="concat", local=True, **options)
        return "gave", future.result().tobytes().decode()
    except (gridspan.InvalidJob, gridspan.JobFailed) as refusal:
        return "refused", str(refusal)
if {is_changed}: solver.change(solver.get())
plain = job()
initialised = job(initializer=solver.renew) if plain[0] == "refused" else None
direct = repr(solver.read(solver.get()))
solver.renew()
print(json.dumps([plain, direct, initialised, repr(solver.read(solver.get()))]))
"""


def cases():
    for number, kind in enumerate(KINDS):
        every = os.environ.get("GRIDSPAN_EVERY_PLACE")
        for place in PLACES if every else [list(PLACES)[number % len(PLACES)]]:
            yield kind, place, True
            if every or KINDS[kind].refused == "changed":
                yield kind, place, False


@pytest.mark.parametrize("name, place, is_changed", list(cases()))
def test_state_is_sent_exactly_or_is_refused_by_name(name, place, is_changed, tmp_path):
    kind = KINDS[name]
    # A function that hides the refusal must not get a result either.
    (tmp_path / "solver.py").write_text(
        f"{IMPORTS}def make(): return {kind.make}\ndef change(x): {kind.change}\n{PLACES[place]}\n"
        f"def read(x):\n    try: return {kind.read}\n    except Exception: return 'caught'"
    )
    (tmp_path / "main.py").write_text(SCRIPT.format(is_changed=is_changed))
    ran = subprocess.run([sys.executable, tmp_path / "main.py"], capture_output=True, text=True, check=False)
    assert ran.returncode == 0, ran.stderr
    (outcome, said), direct, initialised, renewed = json.loads(ran.stdout)
    assert "caught" not in direct
    if kind.refused == "always" or kind.refused == "changed" and is_changed:
        assert outcome == "refused" and "initializer=" in said, said
        assert "solver.HELD" in said or "solver.make.<locals>.<lambda>" in said, said
        assert initialised == ["gave", renewed]
    else:
        assert (outcome, said) == ("gave", direct)


def test_a_stand_in_answers_is_and_callable_as_its_value_would(tmp_path):
    (tmp_path / "solver.py").write_text(
        "import time\nSTARTED = time.perf_counter()\nLAST = STARTED\n"
        "def look(_): return [int(it) for it in (LAST is STARTED, callable(STARTED), STARTED is None)]"
    )
    (tmp_path / "main.py").write_text(
        "import gridspan, solver\n"
        "print(gridspan.submit(solver.look, tasks=1, dtype='i8', shape=3, local=True).result().tolist())"
    )
    ran = subprocess.run([sys.executable, tmp_path / "main.py"], capture_output=True, text=True, check=False)
    assert ran.stdout == "[1, 0, 0]\n", ran.stderr
