"""Refuses a function that reads a variable of its program's which its kernel lacks, or starts a process without it.

Variables often hold secrets, so only `env=` sends one.
"""

import functools
import hashlib
import os
import re
import sys
from collections.abc import Collection, Iterable, Mapping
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
_CAPITALS = re.compile(r"\b[A-Z][A-Z0-9_]+\b")
# These parts of the standard library start programs only to learn about the machine.
_INQUIRERS = "ctypes", "platform", "uuid"
# These describe a terminal, a notebook, a test run or a share of a machine, and each kernel has its own.
_OF_THE_PROCESS = re.compile(
    r"TERM|LINES|COLUMNS|LC_CTYPE|CLICOLOR(_FORCE)?|FORCE_COLOR|(GIT_)?PAGER|MPLBACKEND|TMPDIR"
    r"|(JPY|PYDEVD|PYTEST|QT|KMP)_\w+|\w+_(NUM_THREADS|VISIBLE_DEVICES)"
)

# In a kernel: what it has in place of each of the program's variables, and those of them that the program has set.
_wrong: dict[str, str | None] = {}
_set_by_program: list[str] = []
_own: set[str] = set()


def names_in(constants: Iterable[object]) -> set[str]:
    """The variables that these may name: each string, and its words in capitals, as in a line of shell."""
    return {name for text in constants if isinstance(text, str) for name in (text, *_CAPITALS.findall(text))}


def unsent(strings: Collection[str], sent: Collection[str]) -> Unsent:
    """The variables that this program has set or removed, and those whose names are among the user's `strings`."""
    first: dict[str, str] = {}
    with suppress(OSError):
        entries = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
        first.update(entry.partition("=")[::2] for entry in entries if "=" in entry)
    changed = {name for name, _ in first.items() ^ dict(os.environ).items()}
    return {
        name: _digest(os.environ.get(name)) if name in changed else None
        for name in sorted({*first, *os.environ})
        if name in strings or name in changed and not _OF_THE_PROCESS.fullmatch(name)
        if name not in sent and not name.startswith("GRIDSPAN_")
    }


def guard(variables: Unsent, own: Collection[str]) -> None:
    """In a kernel. A variable such as `HOME`, which the node has and the program has left alone, is the node's."""
    _wrong.clear()
    _own.update(own)
    for name, digest in variables.items():
        held = os.environ.get(name)
        if held is None if digest is None else digest != _digest(held):
            _wrong[name] = held
    _set_by_program[:] = [name for name in _wrong if variables[name] and not _OF_THE_PROCESS.fullmatch(name)]
    if _wrong:
        _watch()


@functools.cache
def _watch() -> None:
    setattr(type(os.environ), "__getitem__", _read)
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
        named = _wrong.keys() & names_in([str(arguments[:2])])
        _check(sorted({*_set_by_program, *named}), _encoded_all(given))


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
    """Whether the nearest caller outside the standard library is the user's own code, or may have been."""
    frame: FrameType | None = sys._getframe()
    while frame:
        module = str(frame.f_globals.get("__name__"))
        package = module.partition(".")[0]
        if package in _own or package in _INQUIRERS or module != __name__ and package not in sys.stdlib_module_names:
            return package in _own
        frame = frame.f_back
    # As in a pool's thread.
    return True


def _encoded(value: str | None) -> bytes | None:
    return None if value is None else os.fsencode(value)


def _encoded_all(variables: Mapping[Any, Any]) -> dict[bytes, bytes]:
    return {os.fsencode(name): os.fsencode(value) for name, value in variables.items()}


def _digest(value: str | None) -> bytes:
    return b"unset" if value is None else hashlib.blake2b(os.fsencode(value), digest_size=4).digest()
