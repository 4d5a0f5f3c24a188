"""Carries the modes of Python and NumPy that change what a computation gives, such as a precision."""

import importlib
import re
import sys
import traceback
import warnings
from typing import Any, NamedTuple

import numpy

from . import _restore


class Modes(NamedTuple):
    errors: Any
    """What NumPy does about an overflow or a division by zero."""
    printing: Any
    decimal: dict[str, Any] | None
    recursion: int
    filters: list["_Filter"]
    """Those of `warnings`, as far as the last that makes one an error."""

    @staticmethod
    def here() -> "Modes":
        # A function that handles errors or formats cells is not sent.
        errors = {kind: mode for kind, mode in numpy.geterr().items() if mode not in ("call", "log")}
        printing = {name: mode for name, mode in numpy.get_printoptions().items() if isinstance(mode, (int, float, str))}
        return Modes(errors, printing, _decimal(), sys.getrecursionlimit(), _filters())

    def adopt(self) -> bool:
        """In a kernel. Returns false if an earlier job has given it others."""
        if _adopted:
            return _adopted == [self]
        _adopted.append(self)
        numpy.seterr(**self.errors)
        numpy.set_printoptions(**self.printing)
        sys.setrecursionlimit(max(self.recursion, sys.getrecursionlimit()))
        for name, value in (self.decimal or {}).items():
            setattr(importlib.import_module("decimal").getcontext(), name, value)
        for kept in reversed(self.filters):
            kept.put_first()
        return True


_adopted: list[Modes] = []


class _Filter(NamedTuple):
    action: Any
    message: str
    category: str
    module: str
    line: int

    def put_first(self) -> None:
        kind: Any = _Named(self.category, (Warning,), {})
        warnings.filterwarnings(self.action, self.message, kind, self.module, self.line)


class _Named(type):
    """Stands for the category of this name, so that no package is imported for a filter's sake."""

    def __subclasscheck__(cls, kind: type) -> bool:
        return cls.__name__ in map(_name_of, kind.__mro__) and not _is_importing()


def _is_importing() -> bool:
    """The program has usually loaded a package already, and would get no warning from importing it again.

    Those of the user's own modules that it has loaded are imported before a kernel has any filters.
    """
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    names = (str(frame.f_locals.get("name")) for frame in frames if frame.f_code.co_name == "_find_and_load")
    return any(name.partition(".")[0] not in _restore.own for name in names)


def _name_of(kind: type) -> str:
    return f"{kind.__module__}.{kind.__name__}"


def _filters() -> list[_Filter]:
    errors = [place for place, entry in enumerate(warnings.filters) if entry[0] == "error"]
    return [
        _Filter(action, _pattern(message), _name_of(kind), _pattern(module), line)
        for action, message, kinds, module, line in warnings.filters[: max(errors, default=-1) + 1]
        for kind in (kinds if isinstance(kinds, tuple) else [kinds])
    ]


def _pattern(given: re.Pattern[str] | str | None) -> str:
    """Python's own filters have plain names."""
    return given.pattern if isinstance(given, re.Pattern) else rf"{re.escape(given)}\Z" if given else ""


def _decimal() -> dict[str, Any] | None:
    """`None` for the usual context."""
    decimal = sys.modules.get("decimal")
    if decimal is None:
        return None
    # A program may have changed `DefaultContext` too.
    traps = [decimal.DivisionByZero, decimal.InvalidOperation, decimal.Overflow]
    usual = decimal.Context(28, decimal.ROUND_HALF_EVEN, -999999, 999999, 1, 0, traps=traps)
    fields = _fields(decimal.getcontext())
    return None if fields == _fields(usual) else fields


def _fields(context: Any) -> dict[str, Any]:
    names = "prec", "rounding", "Emin", "Emax", "capitals", "clamp"
    return {"traps": dict(context.traps), **{name: getattr(context, name) for name in names}}
