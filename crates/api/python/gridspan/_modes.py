"""Carries the modes of Python and NumPy that change what a computation gives, such as a precision."""

import importlib
import sys
from typing import Any, NamedTuple

import numpy


class Modes(NamedTuple):
    errors: Any
    """What NumPy does about an overflow or a division by zero."""
    printing: Any
    decimal: dict[str, Any] | None
    recursion: int

    @staticmethod
    def here() -> "Modes":
        # A function that handles errors or formats cells is not sent.
        errors = {kind: mode for kind, mode in numpy.geterr().items() if mode not in ("call", "log")}
        printing = {name: mode for name, mode in numpy.get_printoptions().items() if isinstance(mode, (int, float, str))}
        return Modes(errors, printing, _decimal(), sys.getrecursionlimit())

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
        return True


_adopted: list[Modes] = []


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
