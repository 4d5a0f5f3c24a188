"""Tells whether a warm kernel can serve a job that has an initializer."""

import sys
from collections.abc import Callable

from . import _absent, _restore
from ._graph import Reader, Vertex


def changes_nothing(initializer: Callable[[], object]) -> bool:
    """Calls it. If that changes the user's modules once more, or fails, it may have built on its own earlier work."""
    try:
        before = _state()
        initializer()
        return _state() == before
    except Exception:
        return False


def _state() -> list[Vertex]:
    reader = Reader(_restore.own - {"__main__"})
    with _absent.unnoted():
        return [vertex for _, vertex in reader.walk([name for name in list(sys.modules) if reader.is_own(name)])]
