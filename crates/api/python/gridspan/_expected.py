"""Checks that a node's import gives what the fresh imports gave, from which the edits were worked out.

It may not: a module can read the host's name or the date, or draw a random sign that happened to fall alike.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from ._graph import Atom, Vertex, Way

Expected = Mapping[Way, Mapping[Any, object]]
"""By the way to each object, the parts that are not sent, as `part_of` gives them."""


def part_of(vertex: Vertex, key: Any, vertices: Sequence[Vertex]) -> object:
    """In a form that two processes can compare."""
    part = vertex.parts.get(key)
    return part if part is None or isinstance(part, Atom) else (vertices[part].way, vertices[part].kind)


def surprises(expected: Expected, vertices: Sequence[Vertex]) -> Iterator[tuple[Vertex, Any]]:
    """On a node: the parts that its import has made otherwise."""
    for vertex in vertices:
        for key, part in expected.get(vertex.way, {}).items():
            if part_of(vertex, key, vertices) != part:
                yield vertex, key
