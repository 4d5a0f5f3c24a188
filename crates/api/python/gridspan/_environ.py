"""Refuses a function that reads a variable of its program's which its kernel lacks.

Variables often hold secrets, so only `env=` sends one.
"""

import hashlib
import os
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
_LOOKUPS = "get", "getenv", "__contains__"


def unsent(strings: Collection[str], sent: Collection[str]) -> Unsent:
    """This program's variables whose names are among the strings in the user's code."""
    first: set[str] = set()
    with suppress(OSError):
        first.update(os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0"))
    return {
        name: None if f"{name}={value}" in first else _digest(value)
        for name, value in sorted(os.environ.items())
        if name in strings and name not in sent and not name.startswith("GRIDSPAN_")
    }


def guard(variables: Unsent, own: Collection[str]) -> None:
    """In a kernel. A variable such as `HOME`, which the node has and the program has left alone, is the node's."""
    setattr(type(os.environ), "__getitem__", _READ)
    present = {name: os.environ.get(name) for name in variables}
    wrong = {
        name: held for name, held in present.items() if held is None or variables[name] not in (None, _digest(held))
    }

    def read(environ: Any, name: str) -> Any:
        # The kernel may have set it since.
        is_wrong = name in wrong and environ._data.get(os.fsencode(name)) == _encoded(wrong[name])
        if is_wrong and _is_users(sys._getframe(1), own):
            _absent.refuse(
                f"the variable {name} is not sent to the nodes: pass `env={{{name!r}: ...}}` or an argument, "
                "or set it in an `initializer=`"
            )
        return _READ(environ, name)

    if wrong:
        setattr(type(os.environ), "__getitem__", read)


def _is_users(frame: FrameType, own: Collection[str]) -> bool:
    while frame.f_code.co_name in _LOOKUPS and frame.f_globals.get("__name__") not in own and frame.f_back:
        frame = frame.f_back
    return str(frame.f_globals.get("__name__")).partition(".")[0] in own


def _encoded(value: str | None) -> bytes | None:
    return None if value is None else os.fsencode(value)


def _digest(value: str) -> bytes:
    return hashlib.blake2b(os.fsencode(value), digest_size=4).digest()
