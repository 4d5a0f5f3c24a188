"""Takes back what an initializer has done to the user's modules, so that a warm kernel can run it for its next job.

Only attributes and entries are put back. A kernel whose initializer has done more is not used again.
"""

import importlib.machinery
import sys
from collections.abc import Callable, Collection
from dataclasses import dataclass
from types import ModuleType
from typing import Any

from . import _absent, _restore
from ._expected import Edit
from ._graph import Reader, Vertex

Edits = list[tuple[Any, Edit]]
"""Each with the object that it changes."""


@dataclass
class _Snapshot:
    """What some modules held, before the initializer could change it."""

    reader: Reader
    modules: list[str]
    vertices: list[Vertex]
    parts: list[tuple[Any, Vertex, dict[Any, Any]]]

    @staticmethod
    def of(reader: Reader, modules: list[str]) -> "_Snapshot":
        with _absent.unnoted():
            found = list(reader.walk(modules))
            keyed = [(value, vertex) for value, vertex in found if vertex.form in ("attributes", "items")]
            parts = [(value, vertex, reader.open(value)[2]) for value, vertex in keyed]
        return _Snapshot(reader, modules, [vertex for _, vertex in found], parts)

    def still_holds(self) -> bool:
        return [vertex for _, vertex in self.reader.walk(self.modules)] == self.vertices

    def edits_back(self) -> Edits | None:
        """`None` unless they bring back all of it, which is tried."""
        back: Edits = []
        forth: Edits = []
        for holder, vertex, old in self.parts:
            kind, _, new = self.reader.open(holder)
            keys = [key for key in {**old, **new} if key not in old or key not in new or old[key] is not new[key]]
            # Python makes some of these anew at each look, and `still_holds` compares them.
            keys = [key for key in keys if not str(key).startswith("__")]
            if kind != vertex.kind or list(new)[: len(old)] != list(old) and vertex.form == "items":
                return None
            for edits, parts in ((back, old), (forth, new)) if keys else ():
                wanted = {key: parts[key] for key in keys if key in parts}
                edits.append((holder, Edit(vertex.way, vertex.form, wanted, [*set(keys) - wanted.keys()], None)))
        try:
            apply(back)
            return back if self.still_holds() else None
        finally:
            apply(forth)


class _Watcher:
    """Takes a snapshot of the user's modules, and one of each that is imported later."""

    def __init__(self, own: Collection[str]) -> None:
        self.reader = Reader(own)
        self.snapshots: list[_Snapshot] = []
        self.imports_under_way = 0
        self.look()

    def look(self) -> None:
        known = {name for snapshot in self.snapshots for name in snapshot.modules}
        if new := [name for name in list(sys.modules) if self.reader.is_own(name) and name not in known]:
            self.snapshots.append(_Snapshot.of(self.reader, new))

    def find_spec(self, name: str, path: Any, target: Any = None) -> importlib.machinery.ModuleSpec | None:
        spec = importlib.machinery.PathFinder.find_spec(name, path) if self.reader.is_own(name) else None
        if spec is None or spec.loader is None:
            return None
        loader = spec.loader

        def execute(module: ModuleType) -> None:
            delattr(loader, "exec_module")
            self.imports_under_way += 1
            try:
                loader.exec_module(module)
            finally:
                self.imports_under_way -= 1
            if not self.imports_under_way:
                self.look()

        setattr(loader, "exec_module", execute)
        return spec


def call(initializer: Callable[[], object]) -> Edits | None:
    """Calls it. Returns the edits that take back what it did, or `None` if there are no such edits."""
    watcher = _Watcher(_restore.own - {"__main__"})
    finders: list[Any] = sys.meta_path
    finders.insert(finders.index(importlib.machinery.PathFinder), watcher)
    try:
        initializer()
    finally:
        finders.remove(watcher)
    if not watcher.snapshots:
        return []
    # An import is not repeated, and what it did to earlier modules cannot be told from what the initializer did.
    *earlier, last = watcher.snapshots
    with _absent.unnoted():
        return last.edits_back() if all(snapshot.still_holds() for snapshot in earlier) else None


def apply(edits: Edits) -> None:
    for holder, edit in edits:
        _restore.change(holder, edit)
