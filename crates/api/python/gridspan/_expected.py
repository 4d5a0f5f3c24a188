"""Makes a node's import give what the fresh imports gave, from which the edits were worked out.

It may not: a module can read the host's name or its number of cores, or round a table otherwise on another processor.
Plain values and arrays then become the program's. Any other object is absent.
"""

import pickle
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import PurePath
from typing import Any, NamedTuple

import numpy

from ._absent import UNSTEADY, Absent, AbsentCallableValue, AbsentValue, kind_for
from ._graph import Atom, Form, Vertex, Way, name_of

# Every job carries its spares. Larger tables are only compared, and refused where they differ.
_SPARE_BYTES = 16 << 20
_PLAIN = ("bool", "bytes", "complex", "float", "int", "str", "tuple")


class Edit(NamedTuple):
    """What to change in the object at the end of a way."""

    way: Way
    form: Form
    new: dict[Any, Any]
    gone: list[Any]
    order: list[Any] | None


class Expectation(NamedTuple):
    """What one object must hold after a node's import."""

    kind: object
    keys: list[Any] | None
    """`None` if an edit replaces all that it holds."""
    parts: dict[Any, object]
    """Those that no edit sends, as `part_of` gives them."""
    spares: dict[Any, bytes]
    """The program's own values of some of those, pickled."""


Expected = Mapping[Way, Expectation]


def part_of(vertex: Vertex, key: Any, vertices: Sequence[Vertex]) -> object:
    """In a form that two processes can compare."""
    part = vertex.parts.get(key)
    return part if part is None or isinstance(part, Atom) else (vertices[part].way, vertices[part].kind)


def is_one_piece(vertex: Vertex) -> bool:
    """Whether it is an array or a table, whose only part is a digest of its contents."""
    return vertex.form in ("cells", "list", "table") and vertex.parts.keys() in ({"cells"}, {"numbers"})


class Spares:
    """Pickles the values that a node may need in place of its own, while there is room."""

    def __init__(self, roots: Sequence[str]) -> None:
        self._folders = tuple(f"{root}/" for root in roots)
        self._array_bytes = 0

    def of_part(self, part: Any) -> bytes | None:
        with suppress(pickle.PicklingError):
            return pickle.dumps(part) if self._is_plain(part) else None
        return None

    def of_contents(self, table: Any) -> bytes | None:
        is_array = isinstance(table, numpy.ndarray)
        size = table.nbytes if is_array else 8 * len(table)
        if self._array_bytes + size > _SPARE_BYTES:
            return None
        self._array_bytes += size
        return pickle.dumps(table)

    def _is_plain(self, part: Any) -> bool:
        if type(part) is tuple:
            return all(type(member) is type or self._is_plain(member) for member in part)
        if type(part) is str or type(part).__module__.startswith("pathlib") and isinstance(part, PurePath):
            # The modules lie in another folder on a node.
            return not f"{part}/".startswith(self._folders)
        return part is None or type(part) in (bool, int, float, complex)


def meet(expected: Expected, found: Sequence[tuple[Any, Vertex]], apply: Callable[[Edit], None]) -> dict[int, Any]:
    """On a node: mends what its import has made otherwise. Returns stand-ins for the other objects, by their ids."""
    vertices = [vertex for _, vertex in found]
    holders = defaultdict(list)
    broken: list[tuple[int, Way]] = []
    for index, (value, vertex) in enumerate(found):
        for key, part in vertex.parts.items():
            if isinstance(part, int):
                holders[part].append((index, key))
        if vertex.way in expected and not _mend(value, vertex, expected[vertex.way], vertices, apply):
            broken.append((index, vertex.way))
    absent: dict[int, Any] = {}
    while broken:
        index, cause = broken.pop()
        if id(found[index][0]) not in absent:
            stand_in = absent[id(found[index][0])] = _stand_in(cause, kind_for(found[index][0]))
            for holder, key in holders[index]:
                if not _put(*found[holder], key, stand_in, apply):
                    broken.append((holder, cause))
    return absent


def _mend(
    value: Any, vertex: Vertex, wanted: Expectation, vertices: Sequence[Vertex], apply: Callable[[Edit], None]
) -> bool:
    if vertex.kind != wanted.kind:
        return False
    has_other_keys = wanted.keys not in (None, list(vertex.parts))
    if has_other_keys and vertex.form not in ("attributes", "items"):
        return False
    for key, part in wanted.parts.items():
        if part_of(vertex, key, vertices) != part:
            kind = AbsentValue if isinstance(part, Atom) and part.type in _PLAIN else AbsentCallableValue
            new = pickle.loads(wanted.spares[key]) if key in wanted.spares else _stand_in((*vertex.way, key), kind)
            if not _put(value, vertex, key, new, apply):
                return False
    if has_other_keys:
        # A package keeps its submodules, which a later `import` would not give it again.
        kept = {key for key, part in vertex.parts.items() if isinstance(part, Atom) and part.type == "module"}
        gone = vertex.parts.keys() - kept.union(wanted.keys or ())
        apply(Edit(vertex.way, vertex.form, {}, list(gone), wanted.keys))
    return True


def _put(holder: Any, vertex: Vertex, key: Any, new: Any, apply: Callable[[Edit], None]) -> bool:
    """Returns whether the object can take that part. Python takes no stand-in for such as a function's defaults."""
    is_special = str(key).startswith("__") and len(vertex.way) > 1
    if issubclass(type(new), AbsentValue) and (is_one_piece(vertex) or is_special):
        return False
    if is_one_piece(vertex):
        apply(Edit(vertex.way, vertex.form, {"contents": new}, [], None))
    elif vertex.form == "list":
        holder[key] = new
    elif vertex.form in ("attributes", "items"):
        apply(Edit(vertex.way, vertex.form, {key: new}, [], None))
    else:
        return False
    return True


def _stand_in(way: Way, kind: type[Absent]) -> Absent:
    return kind(f"{name_of(way)} {UNSTEADY}")
