"""Works out the edits that make freshly imported modules hold what this program's modules hold.

Each object here is paired with at most one of the same kind in the fresh import. A paired object is named
to the nodes by its way, and edited there until its parts are the same. Every other object is sent. Whichever
pairs are chosen, the nodes then have the same objects, referring to each other in the same manner.

Two kinds of object cannot be paired or sent, and are absent on the nodes. One hides its state, so it may have
changed. The other differs at every import, as a process id does: the function may mean the program's or its own.
A time of day is sent, unless that would make each retry of the job another one.
"""

import os
import sys
import time
import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from types import ModuleType
from typing import Any

import cloudpickle

from . import _expected
from ._absent import ADVICE, UNSTEADY
from ._expected import Edit
from ._fresh import Import
from ._graph import HIDDEN, WEAK, Atom, Reader, Vertex, Way, in_order, is_another_at, name_of

NamedAtoms = dict[int, tuple[str, str, Any]]
"""By their ids, the numbers and strings that `is` may ask for, each after its module and its name, if it has those."""

_YEAR_S = 365 * 24 * 3600


@dataclass
class Changes:
    ways: dict[int, tuple[Any, Way]] = field(default_factory=dict)
    """By their ids, the objects that the nodes have already."""
    edits: list[Edit] = field(default_factory=list)
    absent: dict[int, tuple[Any, str]] = field(default_factory=dict)
    """By their ids, the objects that a kernel must not use, each with the refusal."""
    unsteady: list[Way] = field(default_factory=list)
    """What differs at every import and is sent, as an array is: the program may have filled it."""
    expected: _expected.Expected = field(default_factory=dict)
    shared_arrays: dict[int, Any] = field(default_factory=dict)
    """By their ids, the arrays that are sent along with views of them."""
    unsteady_atoms: dict[int, tuple[Any, Any]] = field(default_factory=dict)
    """By their ids, the numbers and strings that are left out, each with what takes its place."""
    named_atoms: NamedAtoms = field(default_factory=dict)

    def leave_out_atom(self, value: Any, why: str) -> Any:
        """Names of one value get one stand-in."""
        token = _UnsteadyTuple() if type(value) is tuple else _Unsteady()
        return self.leave_out(self.unsteady_atoms.setdefault(id(value), (value, token))[1], why)

    def leave_out(self, value: Any, why: str) -> Any:
        self.absent.setdefault(id(value), (value, why))
        return value


class _Unsteady:
    """Is left out in place of a number or a string, whose id other values share."""

    def __eq__(self, other: object) -> bool:
        return self is other


@Sequence.register
class _UnsteadyTuple(_Unsteady):
    pass


@dataclass
class WeakEntries:
    """What a weak collection holds: each member alone, or each key with its value."""

    rows: list[tuple[Any, ...]]


@dataclass
class _Pair:
    value: Any
    parts: dict[Any, Any]
    vertex: Vertex


def find(reader: Reader, fresh: Import, names: Collection[str], may_be_retried: bool) -> Changes:
    """Of installed modules only the settings count whose names are in capitals, or among `names`."""
    comparison = _Comparison(reader, _pair(reader, fresh.vertices), may_be_retried)
    comparison.unpair()
    changes = comparison.changes
    for pair in comparison.pairs.values():
        way, form = pair.vertex.way, pair.vertex.form
        if len(way) > 1:
            changes.ways[id(pair.value)] = pair.value, way
        if form in ("attributes", "items"):
            edit = comparison.edit_by_keys(pair, fresh, names)
            if edit.new or edit.gone or edit.order:
                changes.edits.append(edit)
        elif comparison.is_changed(pair):
            contents = pair.parts["position"] if form == "file" else _copy(pair.value)
            changes.edits.append(Edit(way, form, {"contents": contents}, [], None))
            if way in fresh.unsteady_arrays or _is_unsteady(pair.vertex):
                changes.unsteady.append(way)
    changes.expected = _taken_from_import(comparison, fresh)
    return changes


def _taken_from_import(comparison: "_Comparison", fresh: Import) -> _expected.Expected:
    """What the nodes take from their own import. An installed package's state is its own."""
    expected, spares = {}, _expected.Spares(comparison.reader.roots)
    for pair in comparison.pairs.values():
        vertex = pair.vertex
        if vertex.is_installed:
            continue
        is_replaced = vertex.form not in ("attributes", "items") and comparison.is_changed(pair)
        wanted = _expected.Expectation(vertex.kind, None if is_replaced else list(pair.parts), {}, {})
        expected[vertex.way] = wanted
        for key in wanted.keys or ():
            part = pair.parts[key]
            if comparison.differs(pair, key) or _is_unsteady_atom(part, vertex.parts[key]):
                continue
            wanted.parts[key] = _expected.part_of(vertex, key, fresh.vertices)
            if isinstance(vertex.parts[key], Atom) and vertex.form not in ("tuple", "whole"):
                spare = spares.of_contents(pair.value) if _expected.is_one_piece(vertex) else spares.of_part(part)
                wanted.spares.update({key: spare} if spare else {})
    return expected


@dataclass
class _Comparison:
    reader: Reader
    pairs: dict[int, _Pair]
    may_be_retried: bool
    changes: Changes = field(default_factory=Changes)

    def differs(self, pair: _Pair, key: Any) -> bool:
        part, theirs = pair.parts[key], pair.vertex.parts.get(key)
        if isinstance(theirs, int):
            return theirs not in self.pairs or self.pairs[theirs].value is not part
        if _is_unsteady_atom(part, theirs):
            # An output's name often has the process's id.
            return not (pair.vertex.is_installed or _is_output(pair.vertex))
        if theirs and theirs.value in (("sys", "stdout"), ("sys", "stderr")) and _is_former_console(part):
            return False
        return theirs is None or theirs != self.reader.atom(part, pair.vertex.way)

    def is_changed(self, pair: _Pair) -> bool:
        if pair.vertex.is_installed and (pair.vertex.kind, pair.vertex.form) == ("weak", "whole"):
            return False
        return list(pair.parts) != list(pair.vertex.parts) or any(self.differs(pair, key) for key in pair.parts)

    def unpair(self) -> None:
        """What cannot be edited is replaced if it has changed, which in turn changes whatever holds it."""
        holders = defaultdict(list)
        for index, pair in self.pairs.items():
            for part in pair.vertex.parts.values():
                if isinstance(part, int):
                    holders[part].append(index)
        everything, pending = dict(self.pairs), list(self.pairs)
        while pending:
            index = pending.pop()
            pair = everything[index]
            if id(pair.value) in self.changes.absent or _can_be_edited(pair, self.differs):
                continue
            if why := self._why_absent(pair):
                self.changes.leave_out(pair.value, why)
            elif index not in self.pairs or not self.is_changed(pair):
                continue
            elif _is_unsteady(pair.vertex):
                self.changes.unsteady.append(pair.vertex.way[:2])
            self.pairs.pop(index, None)
            pending += holders[index]

    def _why_absent(self, pair: _Pair) -> str | None:
        vertex, name = pair.vertex, name_of(pair.vertex.way)
        if not vertex.is_installed and HIDDEN in pair.parts:
            kind = type(pair.value).__name__
            return f"{name} is a {kind}, which cannot be sent and does not show whether it has changed: {ADVICE}"
        # Copies of an unseeded generator would draw the same numbers in every kernel.
        if not vertex.is_installed and vertex.kind == "generator" and _is_unsteady(vertex):
            return None if self.differs(pair, "is_unseeded") else f"{name} {UNSTEADY}"
        # An object's own way to be unpickled may use any of its parts, where a container only holds them.
        if vertex.form == "whole" and vertex.kind not in ("pairs", "set", "frozenset", "cache"):
            absent = self.changes.absent
            return next((absent[id(part)][1] for part in pair.parts.values() if id(part) in absent), None)
        return None

    def edit_by_keys(self, pair: _Pair, fresh: Import, names: Collection[str]) -> Edit:
        way, form, theirs = pair.vertex.way, pair.vertex.form, pair.vertex.parts
        keys, gone = list(pair.parts), [key for key in theirs if key not in pair.parts]
        is_own = self.reader.is_own(way[0])
        if len(way) == 1:
            # Importing a submodule gives its package an attribute, which must not make the nodes import one that fails.
            keys = [key for key in keys if not _is_among(pair.parts[key], f"{way[0]}.{key}", fresh.failures)]
        if not is_own:
            keys, gone = [key for key in keys if key in theirs and (key.isupper() or key in names)], []
        is_unsure = is_own and not fresh.is_like_a_node and (len(way) == 1 or form == "items")
        new = {
            key: pair.parts[key]
            for key in keys
            if self.differs(pair, key) or is_unsure and _is_plain_value(key, theirs[key])
        }
        for key in [key for key, part in new.items() if _is_unsteady_atom(part, theirs.get(key))]:
            if str(key).startswith("__"):
                # Python takes no stand-in for such as a function's defaults.
                self.changes.unsteady.append(way)
            elif self.may_be_retried or not _is_time_of_day(new[key]):
                new[key] = self.changes.leave_out_atom(new[key], f"{name_of((*way, key))} {UNSTEADY}")
        return Edit(way, form, new, gone, keys if form == "items" and keys != list(theirs) else None)


def _is_unsteady_atom(part: Any, theirs: Atom | int | None) -> bool:
    """A value of another type than the import gives is the program's own doing."""
    return isinstance(theirs, Atom) and theirs.value is None and theirs.type == type(part).__qualname__


def _is_time_of_day(value: Any) -> bool:
    """Any other number may mean nothing on a node, as an address or a reading of `perf_counter` does."""
    now, units = time.time(), (1, 10**3, 10**6, 10**9)
    return type(value) in (int, float) and any((now - _YEAR_S) * unit < value < (now + _YEAR_S) * unit for unit in units)


def _is_unsteady(vertex: Vertex) -> bool:
    return any(isinstance(part, Atom) and part.value is None for part in vertex.parts.values())


def _is_output(vertex: Vertex) -> bool:
    return isinstance(vertex.kind, tuple) and vertex.kind[0] == "output"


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
            pairs[index] = _Pair(value, parts, vertex)
            taken.add(id(value))
            for key, theirs in vertex.parts.items():
                if isinstance(theirs, int) and key in parts and reader.atom(parts[key]) is None:
                    pending.append((parts[key], theirs))
    return pairs
