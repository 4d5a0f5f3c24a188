"""Works out the edits that make freshly imported modules hold what this program's modules hold.

Each object here is paired with at most one of the same kind in the fresh import. A paired object is named
to the nodes by its way, and edited there until its parts are the same. Every other object is sent. Whichever
pairs are chosen, the nodes then have the same objects, referring to each other in the same manner.
"""

import os
import sys
import threading
import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from types import ModuleType
from typing import Any

import cloudpickle

from ._fresh import Import
from ._graph import WEAK, Atom, Reader, Vertex, Way, counted, database_of, holds_rows, in_order, is_another_at
from ._restore import Edit
from ._stale import is_telling


@dataclass
class Changes:
    ways: dict[int, tuple[Any, Way]] = field(default_factory=dict)
    """By their ids, the objects that the nodes have already."""
    edits: list[Edit] = field(default_factory=list)
    unsteady: list[Way] = field(default_factory=list)
    """The values that differ at every import."""
    unsteady_arrays: list[Way] = field(default_factory=list)
    """The arrays that do. They are sent, since the program may have filled them."""
    connections: list[tuple[Way, str, str]] = field(default_factory=list)
    """Those that this thread has opened for itself, as a kernel's will. Each has its holder, key and database."""
    shared_arrays: dict[int, Any] = field(default_factory=dict)
    """By their ids, the arrays that are sent along with views of them."""
    settings: dict[Atom, list[tuple[Way, Any]]] = field(default_factory=dict)
    """Those that a cached result may be older than, as in `_stale.Settings`."""


@dataclass
class WeakEntries:
    """What a weak collection holds: each member alone, or each key with its value."""

    rows: list[tuple[Any, ...]]


@dataclass
class _Pair:
    value: Any
    parts: dict[Any, Any]
    vertex: Vertex


def find(reader: Reader, fresh: Import, names: Collection[str]) -> Changes:
    """Of installed modules only the settings count whose names are in capitals, or among `names`."""
    changes, pairs = Changes(), _pair(reader, fresh.vertices)

    def differs(pair: _Pair, key: Any) -> bool:
        part, theirs = pair.parts[key], pair.vertex.parts.get(key)
        if isinstance(theirs, int):
            return theirs not in pairs or pairs[theirs].value is not part
        if theirs and theirs.value is None and theirs.type == type(part).__qualname__:
            changes.unsteady.append((*pair.vertex.way, key)[:2])
            return False
        if theirs and theirs.value in (("sys", "stdout"), ("sys", "stderr")) and _is_former_console(part):
            return False
        return theirs is None or theirs != reader.atom(part, pair.vertex.way)

    def is_changed(pair: _Pair) -> bool:
        return list(pair.parts) != list(pair.vertex.parts) or any(differs(pair, key) for key in pair.parts)

    # What cannot be edited is replaced if it has changed, which in turn changes whatever holds it.
    holders = defaultdict(list)
    for index, pair in pairs.items():
        for part in pair.vertex.parts.values():
            if isinstance(part, int):
                holders[part].append(index)
    pending = list(pairs)
    while pending:
        index = pending.pop()
        if index in pairs and not _can_be_edited(pairs[index], differs) and is_changed(pairs[index]):
            del pairs[index]
            pending += holders[index]

    changes.unsteady.clear()
    for pair in pairs.values():
        way, form, theirs = pair.vertex.way, pair.vertex.form, pair.vertex.parts
        keys, gone = list(pair.parts), [key for key in theirs if key not in pair.parts]
        is_own = reader.is_own(way[0])
        if len(way) > 1:
            changes.ways[id(pair.value)] = pair.value, way
        if len(way) == 1:
            # Importing a submodule gives its package an attribute, which must not make the nodes import one that fails.
            keys = [key for key in keys if not _is_among(pair.parts[key], f"{way[0]}.{key}", fresh.failures)]
        if not is_own:
            keys, gone = [key for key in keys if key in theirs and (key.isupper() or key in names)], []
        if form not in ("attributes", "items") and is_changed(pair):
            changes.edits.append(Edit(way, form, {"contents": _copy(pair.value)}, [], None))
            if way in fresh.unsteady_arrays:
                changes.unsteady_arrays.append(way)
        elif form in ("attributes", "items"):
            is_unsure = is_own and not fresh.is_like_a_node and (len(way) == 1 or form == "items")
            new = {
                key: pair.parts[key]
                for key in keys
                if differs(pair, key) or is_unsure and _is_plain_value(key, theirs[key])
            }
            if is_own and issubclass(type(pair.value), threading.local):
                changes.connections += [(way, *it) for it in _take_connections(new, theirs, reader)]
            for key, value in new.items():
                if isinstance(old := theirs.get(key), Atom) and is_telling(old) and reader.atom(value):
                    changes.settings.setdefault(old, []).append(((*way, key), value))
            order = keys if form == "items" and keys != list(theirs) else None
            if new or gone or order:
                changes.edits.append(Edit(way, form, new, gone, order))
    return changes


def _take_connections(new: dict[Any, Any], theirs: dict[Any, Atom | int], reader: Reader) -> list[tuple[str, str]]:
    """Removes those that the import does not open, and gives their keys and databases."""
    unopened = None, reader.atom(None)
    databases = [(key, database_of(it, reader.roots)) for key, it in new.items() if theirs.get(key) in unopened]
    taken = [(key, database) for key, database in databases if database is not None and not holds_rows(new[key])]
    for key, _ in taken:
        del new[key]
    return taken


def _copy(value: Any) -> Any:
    if isinstance(value, WEAK):
        return WeakEntries(list(zip(in_order(value)) if isinstance(value, weakref.WeakSet) else value.items()))
    return value.copy()


def _is_among(part: Any, name: str, modules: Collection[str]) -> bool:
    return name in modules and isinstance(part, ModuleType) and part.__name__ == name


def _is_former_console(part: Any) -> bool:
    """Whether it is this process's own output, such as a notebook's, or a `sys.stdout` that has been replaced."""
    name = getattr(part, "name", None)
    if not hasattr(part, "write") or isinstance(name, (str, os.PathLike)) and os.path.isfile(name):
        return False
    try:
        cloudpickle.dumps(part)
    except Exception:
        return True
    return False


def _can_be_edited(pair: _Pair, differs: Callable[[_Pair, Any], bool]) -> bool:
    fixed = [key for key in ("__closure__", "__class__") if key in pair.parts and pair.vertex.form == "attributes"]
    return pair.vertex.form not in ("tuple", "whole") and not any(differs(pair, key) for key in fixed)


def _is_plain_value(key: Any, part: Atom | int) -> bool:
    """A number or a string that is neither Python's own nor a path to the modules."""
    is_plain = isinstance(part, Atom) and isinstance(part.value, str) and part.type != "module"
    return is_plain and not str(key).startswith("__")


def _pair(reader: Reader, vertices: list[Vertex]) -> dict[int, _Pair]:
    """By the index of the vertex: the objects that are found by the same keys here and there."""
    pairs: dict[int, _Pair] = {}
    taken: set[int] = set()
    pending = deque((sys.modules[it.way[0]], index) for index, it in enumerate(vertices) if len(it.way) == 1)
    while pending:
        value, index = pending.popleft()
        vertex = vertices[index]
        if index in pairs or id(value) in taken:
            continue
        # To edit it into another object would change what an installed package holds.
        if vertex.installed_way and is_another_at(vertex.installed_way, value):
            continue
        kind, _, parts = reader.open(value)
        if kind == vertex.kind:
            pairs[index] = _Pair(value, counted(vertex, parts), vertex)
            taken.add(id(value))
            for key, theirs in vertex.parts.items():
                if isinstance(theirs, int) and key in parts and reader.atom(parts[key]) is None:
                    pending.append((parts[key], theirs))
    return pairs
