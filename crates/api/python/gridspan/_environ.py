"""Refuses a function that reads a variable of its program's which its kernel lacks, or starts a process without it.

Variables often hold secrets, so only `env=` sends one.
"""

import functools
import hashlib
import os
import re
import sys
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path
from types import FrameType
from typing import Any

from . import _absent

Unsent = Mapping[str, bytes | None]
"""By name: a short digest of a value that the program has set, or `None` if it was started with that value."""

_READ = type(os.environ).__getitem__
_LIST = type(os.environ).__iter__
# The events by which Python starts a program, and which of their arguments has its variables.
_STARTS = {"subprocess.Popen": 3, "os.exec": 2, "os.posix_spawn": 2, "os.system": None}
# These describe a terminal, a notebook, a test run or a share of a machine, and each kernel has its own.
_OF_THE_PROCESS = re.compile(
    r"TERM|LINES|COLUMNS|LC_CTYPE|CLICOLOR(_FORCE)?|FORCE_COLOR|(GIT_)?PAGER|MPLBACKEND|TMPDIR"
    r"|(JPY|PYDEVD|PYTEST|QT|KMP)_\w+|\w+_(NUM_THREADS|VISIBLE_DEVICES)"
)

# In a kernel: what it has in place of each of the program's variables, and those of them that the program has set.
_wrong: dict[str, str | None] = {}
_set_by_program: list[str] = []
_own: set[str] = set()


def unsent(strings: Collection[str], sent: Collection[str]) -> Unsent:
    """The variables that this program has set, and those whose names are among the strings in the user's code."""
    first: set[str] = set()
    with suppress(OSError):
        first.update(os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0"))
    return {
        name: None if f"{name}={value}" in first else _digest(value)
        for name, value in sorted(os.environ.items())
        if name in strings or f"{name}={value}" not in first and not _OF_THE_PROCESS.fullmatch(name)
        if name not in sent and not name.startswith("GRIDSPAN_")
    }


def guard(variables: Unsent, own: Collection[str]) -> None:
    """In a kernel. A variable such as `HOME`, which the node has and the program has left alone, is the node's."""
    _wrong.clear()
    _own.update(own)
    for name, digest in variables.items():
        held = os.environ.get(name)
        if held is None or digest not in (None, _digest(held)):
            _wrong[name] = held
    _set_by_program[:] = [name for name in _wrong if variables[name] and not _OF_THE_PROCESS.fullmatch(name)]
    if _wrong:
        setattr(type(os.environ), "__getitem__", _read)
    if _set_by_program:
        _watch_whole_environment()


@functools.cache
def _watch_whole_environment() -> None:
    setattr(type(os.environ), "__iter__", _list)
    sys.addaudithook(_check_start)


def _read(environ: Any, name: str) -> Any:
    if name in _wrong:
        _check([name], environ._data)
    return _READ(environ, name)


def _list(environ: Any) -> Any:
    _check(_set_by_program, environ._data)
    return _LIST(environ)


def _check_start(event: str, arguments: tuple[Any, ...]) -> None:
    """Nothing tells which variables another program will read."""
    if event in _STARTS:
        place = _STARTS[event]
        given = getattr(os.environ, "_data") if place is None or arguments[place] is None else arguments[place]
        _check(_set_by_program, {os.fsencode(name): os.fsencode(value) for name, value in given.items()})


def _check(names: Collection[str], present: Mapping[bytes, bytes]) -> None:
    # The kernel may have set one since.
    lacking = [name for name in names if present.get(os.fsencode(name)) == _encoded(_wrong[name])]
    if lacking and _is_asked_by_user():
        given = ", ".join(f"{name!r}: ..." for name in lacking)
        _absent.refuse(
            f"the variable {lacking[0]} is not sent to the nodes: pass `env={{{given}}}` or an argument, "
            "or set it in an `initializer=`"
        )


def _is_asked_by_user() -> bool:
    """Whether the nearest caller outside the standard library is the user's own code."""
    frame: FrameType | None = sys._getframe()
    while frame:
        module = str(frame.f_globals.get("__name__"))
        package = module.partition(".")[0]
        if package in _own or module != __name__ and package not in sys.stdlib_module_names:
            return package in _own
        frame = frame.f_back
    return False


def _encoded(value: str | None) -> bytes | None:
    return None if value is None else os.fsencode(value)


def _digest(value: str) -> bytes:
    return hashlib.blake2b(os.fsencode(value), digest_size=4).digest()
