"""Checks a node's import of modules that draw random numbers as they are imported.

Two new processes may draw the same, so that a value such as a random sign seems steady and is not sent.
"""

import os
import pickle
import random
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import numpy

from ._graph import Atom, Vertex, Way

Expected = Mapping[Way, Mapping[Any, object]]
"""By the way to each object, the parts that are not sent, as `part_of` gives them."""


def watch(is_asked_by_the_user: Callable[[], bool]) -> Callable[[], bool]:
    """In a new interpreter: returns what tells whether random numbers have been drawn since."""
    urandom, before, sizes = os.urandom, _shared_states(), []

    def watched(size: int, /) -> bytes:
        if is_asked_by_the_user():
            sizes.append(size)
        return urandom(size)

    os.urandom = watched
    setattr(random, "_urandom", watched)
    return lambda: bool(sizes) or _shared_states() != before


def _shared_states() -> bytes:
    return pickle.dumps((random.getstate(), numpy.random.get_state()))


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
