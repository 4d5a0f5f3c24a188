"""Tells whether a warm kernel can serve a job that has an initializer."""

import sys
from collections.abc import Callable

from . import _absent, _restore, _settings
from ._graph import Reader, Vertex
from ._modes import Modes


def changes_nothing(initializer: Callable[[], object]) -> bool:
    """Calls it. If that changes a module or a setting once more, or fails, it may have built on its own earlier work."""
    try:
        packages = {name.partition(".")[0] for name in list(sys.modules)} - sys.stdlib_module_names - _restore.own
        settings = _settings.held(packages - {"cloudpickle", "gridspan", "numpy"})
        before = _state(), Modes.here()
        initializer()
        return (_state(), Modes.here()) == before and not _settings.changed(settings, None)
    except Exception:
        return False


def _state() -> list[Vertex]:
    reader = Reader(_restore.own - {"__main__"})
    with _absent.unnoted():
        return [vertex for _, vertex in reader.walk([name for name in list(sys.modules) if reader.is_own(name)])]
